# Where the leader's CPU goes

## A large fleet

The swarm, with 4,000 cloudlets, 800,000 reports an hour and 30 s epochs on five cores, took the leader 25.7 CPU-s an epoch. The guess had been the rounds' looks at the fleet. They were 4%.

| Share | What |
|---|---|
| 41% | The garbage collector. 70% of all allocation, 3 GB an epoch, was one line: the compressor's table of counters, made anew for each quiet cloudlet's excerpt. |
| 13% | That compression itself, on the ranker's goroutine. |
| 14% | Learn and Rank, with their matching. |

The tables are now reused, and some excerpts use the quick coding. One more run, after those and the day's other changes, took 18.3 CPU-s an epoch. The collector's marking fell from 28.2 to 8.4 CPU-s over three epochs, and the compression from 8.8 to 5.6.
Each version ran once, on a shared machine. The peak memory was 1.39 and 1.34 GB, and still rising as the window filled. In the second run, one first ranking lacked two healthy cloudlets of 4,000, and had both after 6.1 s. That was not traced.

## A revision of a region

With 1,000 cloudlets and 300 districts in `crest-bench simulate`, a straggler's revision took about 0.4 CPU-s. The guess had been that the 300 districts' own work was most of it, and that a revision should keep the districts that a straggler does not touch. The profile of 15 revisions:

| CPU-s | What | Now |
|---|---|---|
| 0.88 | Building the same scheme twice | It is shared while anything holds it. Its entries are still encoded, to find it. |
| 0.85 | Noting the last ranking's reports in the trail, with one of those schemes | Left to the next Learn. It had also made one revision's entry 106 KB in place of 5. |
| 0.69 | Seeking newly ranked events, once for each cloudlet | Once for all: 0.02. |
| 0.53 | Grouping the whole region's unmatched reports across borders | Unchanged. |
| 0.46 | Describing 3,000 rows, and finding the districts that they touch | On all cores. |
| 0.26 | Trends: each district looked through all events and producers | Once for all: 0.02. |
| 0.24 | Adding up bounds that were all zero | Skipped: 0.04. |
| 0.16 | Each district's own unresolved groups | Unchanged. |

So keeping untouched districts would have saved about a sixth. The rest is of the whole region, and was waste of a plainer kind. A revision still takes every sample in again and matches it, so it does not yet compute only what it changes.
