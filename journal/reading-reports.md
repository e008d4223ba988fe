# Reading kinds, places and names from reports

## The problem

About a third of reports have no usable position, so their words are all that ties them to an event.
A wrong kind is worse than none: different kinds at one spot must stay apart, so "fire near Pelican
Bridge" read as `bridge` joins the wrong event, while a report with no kind can still join by place or
name. The reader must also give the same answer on every processor, and be editable by an operator.
We took that to rule out a trained model, wrongly: see [the trained reader](trained-reader.md).

## Kinds: keywords, or keywords in context

Both were measured with the same word lists, on messages from the public in Robert Munro's disaster
response set (CC BY 4.0), over ten labels. The keyword variant stays in `TestKindsOfLabelledMessages`
as `withoutContext`.

| Reader, held-out English half (436 labels) | Precision | Recall | F1 |
|---|---|---|---|
| Every listed word means its kind | 0.60 | 0.75 | 0.67 |
| Things need damage, supplies need lack, hints yield (chosen) | 0.83 | 0.67 | 0.74 |

Those are the figures of the first lexicon (commit 504a74e), which was written from general knowledge.

## Kinds: broadening the lexicon

Unread and misread kinds were the largest measured loss in identity. A model wrote and labelled 664
short reports in English and Spanish (`testdata/sayings.txt`), and the first lexicon gave a third of
them no kind or a wrong one. The misses had a few causes, and each got a mechanism as well as words:

| Cause | Example | Remedy |
|---|---|---|
| Words inside a phrase | "power has just been cut" | `fillers` |
| Open-ended pairs | river, tide, agua with knees, porch, subir | `subjects` and `signs`, whose product no list of phrases could hold |
| Spanish conjugation | "se están inundando" | Regular endings |
| A confident guess | "Big Rusty collapsed" read as a building | The kind `collapse`, related to all that it might be |
| The disaster's own name | A fallen house tagged `earthquake` | `background` |

| Main kind right | First lexicon | Broadened |
|---|---|---|
| Sayings, the two thirds tuned on (441) | 68% | 98% |
| Sayings, the third whose misses were never listed (223) | 68% | 97% |
| 126 longer, more oblique messages, written after the broadening, at first sight | 60% | 67% |
| The same, after tuning on them (`testdata/messages.txt`) | | 89% |

The 97% flatters: one author wrote the sayings and then the lexicon. **67% is the fair figure for free
wording.** Most of its misses were unread (29) and not misread (12), and an unread report can still join
by its names.

### On generated workloads

Both lexicons ran with the rest of commit 53e05a6, on 40 cloudlets and 200,000 reports. These are means
over seeds 11 to 13, which were not used before. Reports of every world but `reserve` had been read, on
seed 1, and ordinary words from them added, so only `reserve` is blind.

| World | Shown once, of 25 | F1 | Unread or misread, seed 11 |
|---|---|---|---|
| `gulf` | 23.4 → 23.2 | 0.949 → 0.950 | 6.5% → 3.9% |
| `highlands` | 20.0 → 22.1 | 0.853 → 0.912 | 27.0% → 10.4% |
| `template` | 22.8 → 22.8 | 0.954 → 0.954 | 4.0% → 1.0% |
| `nicknames` | 21.9 → 22.2 | 0.933 → 0.941 | 8.6% → 4.0% |
| `tags` | 22.5 → 22.5 | 0.954 → 0.952 | 19.1% → 18.4% |
| `nameless` | 15.9 → 16.8 | 0.790 → 0.802 | 7.6% → 2.8% |
| `reserve` | 21.3 → 21.5 | 0.908 → 0.910 | 11.6% → 7.6% |

"Misread" is a kind unrelated to the commonest one in the report's true event. Before any generated report was
read, commit 607f053 took `highlands` from 17.3 to 19.8 and from 0.841 to 0.877 on seed 1, and moved F1 in the
other worlds by 0.005 at most. So words matter where the wording is unfamiliar. Elsewhere identity already
absorbs a few unread reports, and its losses have other causes.

Two choices were measured both ways:

- When a tag and the text state different kinds, the tag leads. Letting the text lead lost on seeds 1 and 2:
  `template` fell from 23.7 to 23.0 shown once, `nameless` from 21.5 to 20.3 and `reserve` from 22.9 to 22.2.
  An event's wordings vary more than its tags do.
- `collapse` is related to `rescue`. Without that, on seeds 1 to 3, F1 rose by 0.004 in `nicknames`, where
  trapped people and a fallen building share a spot, and fell by 0.005 in `highlands`.

### On real messages

Only the validation half's messages and 36 tweets were read. The Haiti titles were not.

| Set (`go test -v -run KindsOf ./internal/step/feature`) | Labels | Precision | Recall |
|---|---|---|---|
| Messages, English, validation half | 375 | 0.75 → 0.73 | 0.65 → 0.66 |
| Messages, English, test half | 436 | 0.83 → 0.83 | 0.67 → 0.67 |
| Messages, Creole and French originals, test half | 390 | 0.82 → 0.82 | 0.51 → 0.51 |
| Ushahidi's Haiti titles, against their categories | 2,521 | 0.74 → 0.74 | 0.67 → 0.67 |
| CrisisLex tweets, English | 3,772 | 0.93 → 0.95 | 0.76 → 0.79 |
| CrisisLex tweets, Spanish | 921 | 0.71 → 0.97 | 0.49 → 0.69 |

- Transport stays at 0 of 23 and floods at 0.22, because the labels do not fit the texts. Of the 23 test
  messages labelled transport, 18 are also labelled floods and medical help, and only 3 have a word such as
  road, bridge or car. Of the 23 labelled floods, 5 say "flood" and 7 say flood, water or rain. In the validation
  half such rows include a request for a passport. Medical help rose from 0.37 to 0.43.
- CrisisLex has no kind labels, so each informative tweet takes its disaster's kind, whether or not it names it.
  The Spanish gain is mostly one correction: "tsunami" was a flood word, so warnings after an earthquake read
  as floods and hid the earthquake. It is now a kind of its own, which this test does not score.

## Typos

One edit from a kind word is often another real word. Against Debian's word lists, the first version
took 136 of 64,005 English words and 167 of 86,016 Spanish ones for typos of a kind word, such as
thirty (thirsty), shouting (shooting) and impossible (impassible). That was already with the first letter
fixed and a wrong letter allowed only from six letters. Listing the common ones as plain words left 95 and
148: mostly rare words, or true relatives such as "submerge". Shipping a whole dictionary would close the
gap, but it would have to cross the links as part of the rules.

The broader lexicon has more such neighbours, among them names: Aragón (apagón) and Guzmán (gunman). So a
word that needs a wrong letter forgiven yields to any stated kind, and is no typo straight after "en" or "at".

## Names

- Hashtags are split at known words by lowest cost, and a split needs one distinctive part, or "delmas"
  would be "del mas". No list can split `#rustyswing`, so phrases of two or three words also get their joined form as a name.
  The joined form keeps its facility (`bridge rustyswing`), because a landmark is matched only by its longer names.
  Of 1,000 landmarks made of two dictionary words, 3% met their lower-case hashtag before that, and 94% after.
  In lower case or capitals 96% meet their well-written form; the rest contain a stop word or a kind's word.
- A final "o" is dropped from long words, so that "Pelícano" and "Pelican" are one name and one guard.
  Other nouns meet through `translations`. Sorts of place were not merged further (highway with road, harbor with
  port), since a gazetteer may list both under one name, and pins already tie an event's names together.
- Everyday words that the lexicon lacks become names. Adding verbs, adverbs and chat cut the sayings that yield
  a phrase from 219 to 32; about a dozen of them do name a place.
- A word followed by a number is no name alone. Otherwise "ev17" and "ev18" would share one.
- A listed place travels as its index in the gazetteer, not as text.

On five minutes of the generator's first world (166,667 reports), the first version gave 1.37 phrases and
20.4 encoded bytes a report. The commonest needless phrases were lone verbs and slogans around a town's
name. Dropping lone words with verb endings, and adding a few dozen common words, gave 1.16 phrases and
18.5 bytes. The second world was not looked at.

## Speed

Measured on a shared, heavily loaded AMD EPYC. Words outside the lexicon, hashtag splits and phrases are
kept in caches of one slot per hash, which need no lock.

| `BenchmarkExtract` | 1 core | 8 cores, wall time a report | Allocations |
|---|---|---|---|
| With the caches (chosen) | 4.4 µs | 0.62 µs | 1 to 3 |
| Without | 7.5 µs | 2.0 µs | 20 |

That table is of the first lexicon. The benchmark's random texts are harder than the generators'. On those,
one core took 2.6 to 4.9 µs a report with the first lexicon and 2.6 to 6.6 µs with the broader one, under a load
that made runs differ by as much. Encoded features fell from 12.5-30.7 bytes a report to 12.0-22.7.
`NewExtractor` takes 8 ms and allocates 4 MB with no gazetteer, 12 ms and 5 MB with 1,000 places, and
230 ms and 50 MB with 50,000.

The built-in rules are 6,855 entries of 98 KB, or 35 KB under gzip. That is more than the smallest budget
for an epoch, so a cloudlet must start with them and be sent only differences.

## Wrong guesses

- "bridge collapse" as a phrase beat the context rules, and made "house near Pelican Bridge collapsed" a
  bridge. Things and damage words cover it without the phrase.
- A negation first reached over one word. In a text without punctuation that cancels real emergencies
  ("no help trapped in attic"), so it now cancels only the next word. It also cancelled "without water and
  food", until such phrases were listed as supplies.
- Every known tag first outranked the text, so a fire tagged "ems" was medical. A tag that only hints at
  a kind now yields to the text.
- Coordinates with two decimals look coarse, but the contract's own example gives them with
  `accuracy_m: 30`. A stated accuracy is believed.
- "Is out" as a word of damage took the "out" of "Oak Road is out of water". A phrase of lack now has the
  first claim on a word.
- "People died" as a stated kind hid the collapse that killed them. Deaths are hints.
- Giving `supplies` no `words` made its tag yield to the text. That read one wide event more evenly, but identity
  then lost the event as it faded, and `TestTheRoundsPrune` failed. The tag now leads. That choice rests on one seed.

## How well places are read

| Input | Result |
|---|---|
| 40 positions, model-written after the reader and read with no site | 34 right, 3 wrong, 3 not read; 38 after fixes for those misses |
| 20 other strings of numbers, written with them | 1 taken for a position |
| 15 addresses, each written three ways, likewise | 8 gave one event; 10 after fixes |
| 6,817 addresses from Houston's, Chicago's and San Diego's service requests, after fixes for some | 98% read as a house; 94% in lower case |
| 39,345 real disaster messages and tweets, after fixes for two | 11 positions found, all real |
| 20,000 random points, as MGRS and UTM by GeographicLib | Within 3 m, but for 17 UTM northings of under five digits, which are not read |
