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

Every cloudlet gets the whole catalog, and a thousand changing events outweigh its own 400 reports. Three things were tried:

| Tried | Result |
|---|---|
| Guards no finer than a 250th | The city's downlink fell from 13.1 to 10.9 KB, when chance heaps of households filled most of it. Not worth a weaker proof. |
| Reviewing an unsampled event only every eighth epoch, and admitting at half the threshold | The daily catalog at k = 1,000 fell from 22 to 9 KB an epoch, but grew to 4,000 events, and rank 1,000 scored less. Not kept. |
| Sending the votes' devices outside the compressed part | 7% less evidence. Kept. |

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

**Memory still misses its goal of 150 MB:** it peaked at 238 MB, of which 39 were mapped files. The live heap was 112 MB: 24 of votes, 22 or more of
the reader's caches, 16 of guard sums and 10 of the events' members. Two counts are now kept in place of six. A second run, after that and other changes, peaked at 301 MB, and was not profiled.
