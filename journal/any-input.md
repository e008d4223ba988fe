# Proving any input in a few rounds

## The problem

A city of scattered households, with fewer real events than k, has no threshold to prune by. The first release opened 48 buckets
a pull, and after 40 pulls dropped the cloudlet with the loosest bounds. At 400 cloudlets one epoch took 8,731 s and 13,126 rounds,
and left out 307 healthy cloudlets. `--k 1000` on the daily case took 44 s.

## The design

- One pull opens every bucket that could matter, so a count is a push and at most two pulls. Nobody is dropped for what they say.
- Guards start at the whole earth, and are divided ahead of the cut. None is weighed against less than a 500th of the unmatched
  weight. That bounds their number, and where it is above the threshold the ranking says `unexamined`.
- A ranking counts again at most once.

## What the search found

`test/proof` runs nine hostile shapes, with seeds that set their scale and how far from home people report. Twelve cloudlets showed
none of the first four of these. All figures are virtual time at 400 cloudlets.

| Input | Was | Cause | Change | Now |
|---|---|---|---|---|
| A dense quarter, heard by a few slow cloudlets | 26 s | A sample was limited by the epoch's budget, though it must cross within the lead | At most what the link carries in 40% of the lead | 2.1 s |
| Daily, k = 1,000, first epoch | 7.8 s | 70 KB of catalog, in a lead of 10 s | 2 s more of lead for each 100 of k | 5.3 s |
| The same | 5.3 s | Learning founded a thousand more events after the cut | At most 200 | 2.9 s, but 4.6 s on another seed |
| That other seed | 4.6 s, and then 3.7 s in each epoch | All late reports were learnt after the cut. Then a placeholder point set off a recount, for events elsewhere | Guards above 20,000 unmatched reports; recount only for events that take from the heavy guard | 1.4 s; 1.2 to 1.5 s |
| Nine reports in ten at one point | In no event, and not `unresolved` | When learning had seen every report, no guard was weighed | The finest guards are summed from the evidence | Listed |

Over 18 runs of the nine shapes, with k from 1 to 1,000, the worst delay was 2.1 s, in at most three exchanges (before the fourth change). The city takes 0.9 to 1.8 s.

## On real processes, computing is not free

The city met its goal in virtual time, and took up to 5.1 s on real processes. The hub's log showed why: its first wait after the cut was for
*evidence*. Learn had overrun the lead, and nothing was wrong with the proof.

**The floor.** In a lead of 8 s, Learn needs one sample (0.3 s, and up to 3 s of bytes), one grouping of 20,000 votes (about 0.5 s of CPU), a commit and one way down.
After the cut, a push is 0.35 s and a pull 0.65 s. The city did far more. With no k-th event the threshold is zero, so it took the densest second sample
allowed, 80,000 votes, and grouped them to find nothing. It then put all thirty guards of every vote in a map, twice. Rank fetched that sample again, under the new scheme.

| Change | Measured on | Before | After |
|---|---|---|---|
| The second sample holds 2 votes for each ms of lead, and at least 20,000, so the city's uniform sample serves. Only guards that several votes share are weighed | Hub's time for a step, 80 cloudlets, virtual time, one core | 4.3 to 6.2 s | 0.6 to 0.9 s |
| | Evidence for a cloudlet and epoch | 3.6 KB | 1.2 KB |
| | 80 real cloudlets, on a machine at a load of 100 to 190: median and worst delay | 3.6, 6.2 s | 1.3, 1.7 s |
| | The same: all the hub's CPU for an epoch | 7.5 s | 3.6 s |
| Late votes are expected at the epoch's own pace, before asking for all votes in place of a push | Flat scores, the first epoch of 20 s, virtual time | 6.1, 6.8 s | 2.1, 3.0 s |
| No closer look at guards in a crowd too dense to list | The dense quarter, 400 cloudlets, seed 20 | 2.2 to 3.9 s | 1.0 to 1.2 s |
| A push opens every bucket that was hot in the last one, and not twelve | One point, the same | 1.0 s | 0.4 s |

The two changes of the first row were timed only together. The sample's share of the hub's CPU was over half, by profile, and the map's a quarter.
A sparser sample divides guards a little later, so the city's downlink in its second and third epochs is nearly twice what it was.

Flat scores had a median of 0.8 s, from the length of the push, and drafts (sent ahead of the cut) cured that: 0.56 s on 80 real cloudlets, and at worst 1.57 s under load.
**A cold start on flat scores in 20 s epochs still took 9 to 11 s there for its first two epochs.** The busiest cloudlet has 64 kbps, and must send 20 KB and take a catalog of 20 KB within 8 s.
Another seed, at a load of 140 to 230, took 9.3, 7.1 and then 1.0 s, with no cloudlet missing. With five-minute epochs it takes 0.35 s in virtual time, where Learn ends 5 s before the cut.

### A long ranking in short epochs

`--k 1000` wants 30 s of lead, and epochs of 20 s give it 8. Virtual time hid how badly that ends.

| Learn takes | Virtual time, settled | 80 real cloudlets, loaded machine |
|---|---|---|
| Three samples, the last of 80,000 | 3.1 to 3.6 s | Not run |
| The last of 20,000 | 0.4 to 1.3 s, with runs of up to 11 s | 17 to 24 s, never catching up, and healthy cloudlets missing |
| **One sample** | 0.5 to 1.3 s | 3.1 to 4.3 s, once 10 s, at a load of 200; all cloudlets |

One sample finds only 840 to 910 events, and the ranking says `unexamined`. Most epochs count twice, and the hub's CPU between the counts is most of the real delay.
With five-minute epochs all samples fit: 400 cloudlets take 1.2 to 1.4 s in virtual time, and the hub 10 s of CPU within the 30 s.

### The search again

Twenty-seven runs at 400 cloudlets (seeds 20 to 22) found the dense quarter above, and one ranking that **still takes 3.1 s**: the first of up to 2,000 tied events, in five exchanges.
Every other took at most 1.3 s. Its last pull opens two buckets after the recount. Four guesses did not remove it, and none was kept: planning the recount from the
counted threshold, a least value for the densest district, no local floors in a recount, and opening the guards that the sample puts over half of the threshold.

At the end, 80 real cloudlets on a machine at a load of about 200 took a median of 0.76 s and at worst 0.89 s on another city, and 0.52 and 0.81 s on unique words.
Their first epochs, which are not timed, took 3.7 and 1.9 s.

## Bytes: a goal missed

What cloudlets send was always less than the text. With what they receive, it is more in 7 of the 18 runs. Payload for a
cloudlet and epoch, over the first three epochs:

| Input | Up | Down | The text |
|---|---|---|---|
| Unique words | 3.5 KB | 0.2 KB | 7.4 KB |
| The city, k = 25 | 1.9 KB | 4.0 KB | 4.9 KB |
| Hundreds of tied events | 2.0 KB | 10.8 KB | 7.5 KB |
| Three events among households, k = 1,000 | 0.7 KB | 23.5 KB | 3.5 KB |
| Daily, k = 1,000, third epoch | 3.2 KB | 26.8 KB | 11.8 KB |

Every cloudlet gets the whole catalog, and a thousand changing events outweigh its own 400 reports. Four things were tried:

| Tried | Result |
|---|---|
| Guards no finer than a 250th | The city's downlink fell from 13.1 to 10.9 KB, when chance heaps of households filled most of it. Not worth a weaker proof. |
| Reviewing an unsampled event only every eighth epoch, and admitting at half the threshold | The daily catalog at k = 1,000 fell from 22 to 9 KB an epoch, but grew to 4,000 events, and rank 1,000 scored less. Not kept. |
| Sending the votes' devices outside the compressed part | 7% less evidence. Kept. |
| A second sample of 30,000 votes at k = 1,000, in place of 60,000 | The catalog's changes fell from 20 to 10 KB an epoch, and rank 1,000 scored 196 in place of 215. Not kept: right events come first. With 80,000 it scored 212. |

In the later search, 8 of 27 runs exceed the text over their first three or four epochs, by 1 to 82%. Most of that is the first catalog or the first divided guards,
8 KB for the city. Daily at k = 1,000 stays over for good: it founds 600 light events in each epoch. An event takes 25 bytes, and a better code might save a quarter.

## Seeing what equality cannot

Hubs and `crest rank` run the same Step, so the tests weigh groups by brute force. One plants a group of 1.5 thresholds, from
reporters whom the sample does not draw, at six scales from a name to 30 km. Deleting `unresolved` fails it, and so does doubling the
guards' threshold, in either of two places. One of those passed at first: the doubled threshold made the step say `unexamined`,
which was true. The test now also refuses a needless `unexamined`.

## A week in one window

`--window all` took 585 MB after a week of the mean load. Older votes are now packed, in about 30 bytes each, and a count unpacks
a part of the reporters at a time. That made everything slow: a sample took 1.5 s and a count 3 to 15 s, so the cloudlet missed every epoch.
A packed vote now carries its lot (a sample takes 0.04 s), sums carry on from the epoch before while the catalog stands, and a long window
has 20 s more of lead. `BenchmarkWeekUnfaded` then ranks every epoch whole, within 1.7 s.

Memory then peaked at 238 to 306 MB, against a goal of 150. Heap profiles of the same benchmark showed a live heap of 128 MB, and no single cause:

| Live | Before | After | How |
|---|---|---|---|
| The reader's phrases and words | 35 MB | about 15 | A cloudlet's caches have 8,192 slots. `crest rank` keeps the large ones. |
| Packed votes | 24 | 4 | Blocks past the 32nd go to unnamed files, with a checksum. This was the only part that grew with reports. |
| The calls' tables | 19 to 28 | about 10 | Fewer entries, and hashed keys. |
| Look-ups of old schemes, and the phrases that they held | up to 13 | 2 | One table for all matchers. |
| The events' members | 7 | 4 | Four bytes each. |

| Peak resident memory | |
|---|---|
| Before | 306 MB |
| Smaller caches, and a limit on the runtime's memory that gives way to the live heap, in place of a percentage | 245 MB |
| All of the table; counting on also keeps a heavy reporter's votes packed | 178 MB (highest mark, with the loading) |
| The heap may grow by a fifth of its pointers' part, and not three fifths as a hub's | **154 MB**, and 135 to 145 most of the time |

A later run peaked at 148 MB, so the goal lies within the spread of runs. The worst delay was 0.8 s. Of the 154 MB, 34 to 43 are mapped files, mostly the program itself, and a few are the profiler's.
A mapped file for the blocks was not built: its pages count while a pass reads them, and a fault in it is harder to explain than a failed read.
