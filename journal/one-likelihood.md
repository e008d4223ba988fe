# One likelihood for joining, splitting and admitting

## The problem

[The mixture](mixture.md) gave each pin to its likeliest source, but about thirty separate rules then decided
what joined and what was an event. Outside what they were tuned on they failed. 6,000 reports of a flooded town
made no event, since "so much ground with no name is a town". A dense city of households made six phantoms, tight pins in
Indonesian were taken for chatter, one nursing home took five rows, and one explosion in tweets took ten.

## What was built

One marginal likelihood of a group (`model.go`): a power law for its size, a round or long bell for its places,
a mix of kinds, and a Pitman-Yor process for its names, against a crowd whose density the other kinds foretell.
A join is the ratio of that for the whole to that for the parts. An event is the ratio to the crowd. A split is
a proposed part that survives the same join test.

Three things would not fit in it, and stand beside it:

- **Areas** (`area.go`). A flood reported street by street is truly better described as twenty streets, by a margin
  that grows with every report. That it is one event is a definition: connected ground where a kind is far denser than usual.
- **Kinds at one spot** (`scene.go`). Two events at one building share its place and its name, so those say nothing.
  The lexicon, the other scenes and the nicknames decide.
- **Strays** (`adopt.go`). One or two reports have no bell. Their clues are summed with weights set by hand.

## Method

Whole runs of `crest-bench score` took half a minute a set. So changes were tried on 73 to 77 samples with known truth, each
reviewed once from an empty catalog: eight worlds from 1,500 to 600,000 reports an hour, and hostile shapes. The scripted
cases ran beside them at ten seeds. A "miss" is one of the true top 28 that is split, fused or absent, or a phantom.
Neutral edits moved the mean by about 0.05.

| Learner | Misses a sample | Scripted runs that fail |
|---|---|---|
| The rules | 2.25 | 100, all on the new cases |
| One likelihood, untuned | 2.23 | 48 |
| With nicknames judged apart across kinds, unpinned uses of a name as evidence, and longer links for rare names | 1.85 | 7 |
| With strays adopted on any weak clue | 2.27 | 11 |
| With weak clues only where lone reports are few | 1.79 | 8 |

A first attempt added likelihood terms to the old tests, with a valley test and an allowance for every pair. It found
areas, but missed 3.89 of 25 in whole runs against the rules' 3.43, and lost the flood in the shift case. It was rewritten.

Thirty changes to the constants, one at a time, each moved the mean by 0.12 at most. So rules were turned off one at a time:

| Without | Change in misses | Outcome |
|---|---|---|
| Learning from other scenes which kinds go together | +0.88 | Kept |
| Districts | +0.24 | Kept |
| Trimming far pins from a bell | +0.15 | Kept |
| Proposed splits | +0.11 | Kept |
| Nicknames across kinds | +0.09 | Kept |
| Inferring a pin's kind from its name; cutting a shape in eight; three rules on marks and chatter; filling an area's holes; floors on long bells, on a name's share and on the crowd | 0.00 to -0.04 each | Deleted |
| A second pass of assignment | 0.00 | Deleted, and put back: with the others gone it was worth 0.14 |

## Wrong guesses

- **Adoption by a shared word.** It mended small scenes, and in a city it was wrong nine times in ten or worse. The odds
  against it now grow with the number of lone reports. Adoption by a first name then made "Rafa" rank first; people's names no longer link.
- **An allowance for every pair.** It fused twins in noisy worlds. It now applies only as far as two groups share names.
- **One prior for all kinds.** Five reports of a chemical cloud over 2 km are one event, and three pairs of fires 400 m apart are three. Kinds that usually
  cover ground pay less for width.
- **The same cheap width in a dense crowd.** At 200,000 reports an hour it joined light floods into one. With that prior kept for sparse
  samples, `nameless` (seed 11) went from 21.3 shown once to 23.3, and `highlands` from 21.8 to 21.4. Folding the ring of coarse fixes
  around a heavy event into it took `reserve` from 21.4 to 22.2. Both came after the table below.
- **Logarithms to 1/256 of a nat.** Times 2,000 pins, the rounding outweighed the evidence. They now have 16 bits.
- **A floor of one report a square kilometre as "usual" for areas.** It showed Houston's flooding as a dozen districts, which reads better than
  one event of 21 km with its worst streets beside it. But it declined 1,900 reports over an empty 30 km, so the floor is a quarter of that.

## On new seeds

Seeds 31001 to 31037, scored once. Ten worlds at three sizes, whose flat ones have 500 near ties. A cell is true top-25 events missed,
per-report F1 and needless changes an hour. "Rules" and "Likelihood" are the commit "Join, split and admit events by one likelihood, at every
scale" and its parent. "Later" adds two commits here, and others' work on reading and matching.

| | e62e221 | Rules | Likelihood | Later |
|---|---|---|---|---|
| 12 cloudlets, 8,000 an hour | 3.49, 0.909, 3.7 | 3.24, 0.910, 6.3 | 2.94, 0.913, 6.4 | 2.88, 0.918, 7.3 |
| 40, 60,000 | 2.46, 0.921, 5.4 | 2.28, 0.926, 3.9 | 1.96, 0.930, 3.6 | 1.88, 0.938, 3.8 |
| 60, 100,000, flat | 3.65, 0.872, 1.6 | 4.49, 0.863, 4.0 | 4.57, 0.862, 4.8 | 4.34, 0.869, 4.0 |
| gulf | 3.37, 0.896 | 2.98, 0.900 | 2.47, 0.910 | 1.71, 0.936 |
| highlands | 4.71, 0.859 | 5.58, 0.841 | 5.25, 0.841 | 4.53, 0.877 |
| evacuated | 7.54, 0.744 | 5.32, 0.806 | 5.36, 0.815 | 5.25, 0.821 |
| namesakes | 4.32, 0.888 | 4.14, 0.893 | 3.51, 0.900 | 3.51, 0.901 |
| nameless | 2.96, 0.877 | 4.36, 0.870 | 3.76, 0.872 | 4.00, 0.874 |
| nicknames | 2.05, 0.941 | 2.19, 0.939 | 2.19, 0.939 | 1.97, 0.945 |
| tags | 0.85, 0.972 | 1.14, 0.965 | 1.20, 0.964 | 1.22, 0.963 |
| template | 1.49, 0.953 | 1.35, 0.956 | 1.55, 0.953 | 1.65, 0.952 |
| reserve | 2.58, 0.926 | 2.14, 0.937 | 2.23, 0.931 | 2.36, 0.928 |
| bulletin | 2.12, 0.950 | 4.17, 0.887 | 4.04, 0.890 | 4.08, 0.889 |
| hostile: wide | 1.00, 0.541 | 1.00, 0.541 | 0.00, 1.000 | 0.00, 1.000 |
| hostile: dense | 6.00, 0.412 | 6.00, 0.412 | 0.00, 1.000 | 0.00, 1.000 |

The likelihood is kept. On the worlds that the rules were tuned on it gains only 0.18 of an event, and it is no steadier. Its gain is on
what they were not: the two hostile rows, the shift case (22 rows to 8), and five small model-written scenes, where the mean over epochs of events
shown once went from 31% to 50%. Two of those scenes were only scored (20% to 50%). Most of the rest is a row for one unpinned report.

Misses of `bulletin` and `reserve` at other seeds were read, and the rule that one unknown word joins two kinds followed from
`bulletin` and `highlands`, so they are no longer wholly held out. San Diego's pairwise F1 is about 0.36, as before, but two priors were
chosen with it in view. The scripted case "households" had 150 reports of one kind over a town, which is now an area by
definition. It has twice as many, of mixed kinds.

The grouping is no shorter than the rules were. It does more, and the package as a whole has grown from 4,482 lines to about 5,400.

## What costs the daily case

Seed 1, 35 minutes, with the generator's questions, denials and rumours. Events shown once, phantoms an epoch, and F1:

| Commit | |
|---|---|
| e62e221 | 21.6, 2.00, 0.874 |
| Before "Train the reader from committed messages and credited data alone" | 22.6, 1.71, 0.915 |
| Rules | 23.0, 1.00, 0.913 |
| Likelihood | 23.3, 0.71, 0.920 |
| With later changes to reading, matching and areas | 22.3, 1.71, 0.911 |
| "Make no wide event of pins that all name one corner" | 23.3, 0.14, 0.932 |

The phantoms were rumours: questions from all over a town, read as reports, made an area. Recall is about 0.88 in every row.

A flooded town whose other reports were of outages and rescues fell into pieces, because those kinds foretold the flood. A kind that is
nearly half of all lone pins is now expected to be rarer than the next. At seeds 47001 to 47037, which guided these last changes, the ten worlds
end at 3.51 missed, F1 0.902 and 5.3 changes, against e62e221's 3.69, 0.890 and 4.6.

## Left

- A trouble that the lexicon lacks may be read as two known kinds at one landmark, and takes two rows.
- In San Diego, two categories that lie within one district still appear as places ("around Monday Street Sweeping").
- Small and flat workloads have more fused events than at e62e221 (1.5 and 3.0 an epoch, against 1.4 and 2.3): related kinds at one spot,
  neighbours under 150 m of noise, and named floods that touch. Narrowing "one scene" to two thirds helped, but split the ten fragments.

[Small scenes](small-scenes.md) continues this.
