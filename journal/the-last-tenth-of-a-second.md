# From the last push to the entry

## The problem

At full size, the leader computed for 0.2 to 1.1 s after the last push, and longer as the window filled or districts went dark. Even a small revision then took 0.78 s to commit, where the round trip is 0.6. The limit for all the computing is about 0.1 s.

## How it was measured

`crest-bench simulate` ran the region (2,000 cloudlets, 300 districts, seed 810001) to its seventh ranking. A patch then ran that step 20 more times on the answers in hand, under a profile, and split it where it waits for the pushes. It did so again with two districts in five left out. Every ranking of the run, and both of these, had the same checksum before and after each change.

The machine was too busy for wall times, so cells are median CPU milliseconds on four threads.

| Change, each added to the last | After the last push | With dark districts | More, if the step starts again |
|---|---|---|---|
| Before | 872 | 914 | 220 |
| Work ahead of the cut, and the repeats below | 335 | 526 | 158 |
| One describer for a step, and the count taken in on all cores | **230** | **199** | 120 |

On real machines, the first two epochs then took 0.12 and 0.16 s from the last push, each with a restart. They had taken 0.2 and 0.3 s.

## Where it had gone

These are rounded shares of the first profile, and the last is of the second. They were mended together, so the shares stand for what each gains alone.

| Work | ms | Now |
|---|---|---|
| Grouping the strays, for borders and for each district | 240 | Each stray's names and home are found once, before the cut. A group within one district is not weighed across borders. About 100 ms are left. |
| Matching the whole sample again for the trail | 125 | An announcement that merged a faded event had made the matches look stale. No live event changes by that, so they are kept. |
| Matching the trail | 95 | It needs only the scheme, so it is done before the cut. |
| Breaking ties against faded events | 85 | It had copied every faded event for each group. Their names have an index. |
| Describing the rows, and finding their districts | 60 | Before the cut. |
| Counting twice under one scheme | 20 | Once. |
| With dark districts: a describer for each district's last known events | 215 | Each hashed the lexicon. A step has one. |

The three parts of a result that do not depend on each other now run side by side: the districts' leftovers, the rows, and the trail. What is worked out ahead stays in the step's `Outset`, so a restart for a stalled link keeps it, with the sample's matches.

**A wrong guess:** we expected the proofs to matter, since they go through every cloudlet's answer. They were a twentieth.

## Encoding

A step has 8 MB of JSON, and its delta read every byte once for each level of nesting, on both sides, and again to check the result. One pass now notes where each longer container ends.

| Best of seven, ms | Before | After |
|---|---|---|
| The state's delta, with its check | 65 | 25 |
| The deltas of all parts | 129 | 69 |
| Applying them all, as a follower does | 35 | 27 |
| All of the encoding, on four threads | 131 | 65 |

Compressing the new heads took 50 ms more, after the commit. The leader now does that while the entry travels.

Not built: keeping each event's JSON from the draft. Comparing the events would cost half of what encoding them does.

## The entry's bytes

Each KB takes 4.5 ms of the line. A real entry, for some 1,300 cloudlets, had 40 KB: 14.5 for the step, 11.7 for the snapshot, 7.7 for the ranking and 4.3 for the state.

| Cause | Change | Gain |
|---|---|---|
| A snapshot names holders by their positions. One cloudlet that the draft had and the ranking lacked, or the other way round, changed half of them. | They are stored as seats, and a missing cloudlet keeps its own. | 5.9 KB of a ranking's 30.7. A revision's snapshot had about 4.5 KB, over half of its entry, and probably for this reason. |
| The draft had each log's hash of the epoch before. | A quiet cloudlet gives its hash at the learning cut too, if the epoch has a report. That costs its link 8 bytes. | 907 of 2,000 hashes then still hold, which is 7 KB by arithmetic. The history stores about as much more. |

Not built: a second draft after the cut, while the slow links are awaited. It could take all but about 10 KB off the entry. But it would be ready no sooner than the last push, and would share the cores with the pushes and the line with their acknowledgements.

## The collector

In the baseline's seventh epoch the leader held 1.3 GB, and the collector took over half of its CPU around the cut. Most of that garbage came from sorting photos, and is gone. One collection of such a heap still takes seconds of CPU, so a leader with over 256 MB now collects 4 s before each cut, unless it has three quarters of its room left. Each cloudlet's known events take a bit in place of a byte, which had been 155 MB. Neither was timed alone.

## The disk

The goal of 1 MB an epoch did not fall out of this. After four epochs of the baseline, a hub held this much, without photos:

| | MB an epoch |
|---|---|
| The index of calls | 2.8 |
| Their journal | 1.0 |
| Steps, rankings, snapshots, catalogs and facts, with 54 rankings and revisions | 0.45 |
| A checkpoint, and the votes of partial rankings | 0.25 |

The seats should take about 60 KB an epoch off the third row. The calls alone are nearly four times the goal.

## What is left

- About 100 ms of CPU groups the strays anew, although a twentieth of them are new. The groups' bars depend on the count, so keeping them would take an index of windows that can grow.
- A fleet that changes just before the cut makes the draft useless. With 30% returning 6 s before it, in a quarter-size region on 500 kbit/s, the entry had 85 KB and its commit took 3 s.
- Learn's entry has about 390 KB: 170 for the trail, 70 for anchors, and 60 for the catalog's changes, which it carries twice. It is off the path at the peak, and on it at five times that.
