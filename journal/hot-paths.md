# Winning back the hot paths

## Problem

The trained reader, addresses, the file reader and the new matching together made `crest rank` take 171 to 186 CPU-seconds
and 1.25 GB for 2 million generated reports, where e62e221 took 68 to 70 and 0.9 GB. A cloudlet's count under a new scheme,
which a sudden event puts on the ranking's path, took 3 to 4 µs a vote on one core.

All figures are CPU time on a 32-core AMD EPYC virtual machine that other jobs kept at a load of 20 to 130, with no hardware
counters. The same binary varied by up to a factor of two from minute to minute, so two versions were run side by side, and a
difference under 10% means nothing. `crest rank` printed the same bytes before and after, on the gulf, highlands and nicknames worlds.

## The limit

A vote is 88 bytes. Streaming 80,000 takes under a millisecond, and the arithmetic of a match is about 0.3 µs, so a count on two cores
could take 15 ms. What the profiles show instead is waiting for memory: a vote points to a list, which points to a phrase, to its
names and to their letters, and each step is a miss of 100 ns or more. A quarter of all uses are of phrases too rare for any
memo (173,000 different ones in a million reports, mostly addresses and typos). The model is alike: over a hundred features a report, each two
dependent misses in 4 MB of tables. So most of what worked removes misses, or lets them overlap.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| Match in log order on all cores, group by reporter afterwards, unpack without allocating | 24,713 packed votes, 2 cores | 92 ms CPU, 72 wall | 61 CPU, 34 wall |
| The same | those votes loose | 62 ms CPU, 43 wall | 54 CPU, 31 wall |
| Touch a run's names first, store a phrase's names together, skip typos of names with digits | loose | 40 ms | 30 ms |
| Count on from the affected reporters' votes alone | 50 new votes, packed | 4.9 ms (3.3 before the first change) | 1.9 ms |
| All of these, with pooled ballots | 96,339 packed votes, 2 cores | 231 ms CPU, 233 wall | 138 CPU, 103 wall |
| Touch the model's slots, then its weights, before adding | reading a report | 19 µs | 15 µs |
| Keep a word's first 16 bytes in its cache entry | share of `crest rank` | 5.7% | 3.3% |
| Rows without pointers, pooled lines and ballots, a collection after arranging | `crest rank` | 1.27 GB | 1.07 GB |
| Collect at 75% growth | `crest rank` | 1.07 GB, collector 9% | 0.96 to 1.02 GB, 13% |
| Collect at 60%, which is kept | `crest rank` | 0.96 to 1.02 GB | 0.94 to 0.96 GB |
| Read a pinned report for its receipt only if it is out of town or writes a position | cloudlets' CPU in `crest-bench run` | 4.9% | under 1% |
| Weigh a spot's surroundings from compact records, with no branch on the distance | learning a hostile city, and all of `crest rank` on it | 5.1 s, 29.9 s | 2.3 s, 25.7 s |
| The sender batches its backlog | 10 cloudlets, 8,300 reports/s and a surge: lag p99 | 88 s | 0.35 s |

Three changes move work off the ranking's path, and were sized by profile but not timed alone:

- A cloudlet read an epoch's reports only when a cut came, at 15 to 60 µs each on one core. It now reads them while a question
  waits, every 50 ms near the cut, and on both cores.
- The hub weighed the sample since the learning cut twice, for 14 ms each time. It now does once.
- The proof of the guards filled and scanned up to 12 MB of bounds, in 12 ms. It now holds only the buckets that a push names.

In turn with the figures at the top, `crest rank` took 153 to 155 CPU-seconds at 75%, and 28 s where e62e221 took 14. At 60% it took
168 to 174, beside 75 for e62e221. That was still over twice e62e221's, and missed the goal of 15 s on 8 cores. On a quiet machine, before the
last changes and with the collector at its default, it took 17.6 s and 97 CPU-seconds. Reading reports is 38% of it, counting 22%, the collector 13%, the file 11%
and learning 5% on one core. No function but the model's sum and the collector's scan has over 4%.

## Reading while learning

`crest rank` read the whole file into votes, and then folded the epochs. The collector scanned 2 million votes at each turn, and seven
cores idled while one learnt. It now keeps the file as packed bytes, makes votes of the next epoch while it learns this one, and drops
both once they have faded. Retries are found for each producer in parallel, after the file is read.

| 2 million reports, 8 cores | Before | After | e62e221 |
|---|---|---|---|
| CPU-seconds, on the loaded machine | 187 | 117 to 128 | 80 |
| The collector's share | 18% | 7% | |
| Wall time on a quiet machine, three runs in turn | 20 to 23 s, at another time | 14.4 to 15.1 s | 9.5 to 10.9 s |
| CPU-seconds there | | 97 to 101 | 49 to 54 |

The floor is CPU time over 8 cores: 12.1 s. Of the 2.5 s above it, 1.6 are before the first ranking, where one goroutine takes the lines in order.
Reading reports is 40% of the CPU time (the model 11%), counting 24%, the file 10% and learning 8%. So 12 s needs a sixth less work as well, and no one function has that.

- Folding as the lines arrive would hide that start too. But a late line changes a ranking that has been printed, and files need not be in order.
- Growth by 60% between collections peaked anywhere from 0.88 to 1.06 GB. A budget of memory replaced it.
- Judgements' weights inside the model's slots save a miss for each feature, and a plain scan of letters replaced the second split of each text for forwards.
  Neither was timed alone.

## A sixth less

On the loaded machine, two binaries side by side took 129 and 112, 129 and 114, and 145 and 116 CPU-seconds, with the same output.
The aim was a fifth. The profile is flat, and nearly every line at its top is a wait for memory.

| Change | Profile's seconds, of about 115, before and after |
|---|---|
| A memo of phrases for each core. In the shared one, each rare phrase took a line out of the other cores' caches | 10.2, 8.0 |
| The model adds eight judgements at once, and touches the kinds' weights before it adds them | 9.8, 8.1 |
| Divided guards in a nearly empty table, with no branch on the answer, and windows by shifts | 7.2, 6.0 |
| JSON values without escapes are parts of their line | 7.0, 5.6 |
| Huge pages under the heap. Go never asks for them, and this kernel gives them only on request | Not timed alone. The four above had given about 10% |

Huge pages cost a small file 15 MB. Three things failed:

- A table of recent words for each core, before the shared one: 5.3 s became 6.7. It only adds a miss.
- A memo of each clause's sums, 4,096 for each core: the model's own sums fell only from 8.1 s to 6.7, and the memo took 2. Clauses recur less than they seem to.
- Keeping each vote's lot would save 1.9 s. It was left out, since a copy can go stale when a vote is changed.

## What did not help

| Tried | Result |
|---|---|
| Profile-guided compilation | 5%, for 200 CPU-seconds more in a cold build. Left out. |
| An open-addressed table of the divided guards | Nothing: the time charged to the map was mispredicted branches. |
| Sizing the map of guard sums ahead | Nothing. |
| Two letters to rule out a forward's mark before its map | Nothing: splitting the words is the cost. |
| Sixteen times the slots in the matcher's memo of phrases | Nothing: the misses are of phrases that come once. |
| Let the heap grow to 1.5 times the file's size before collecting | The collector fell from 13% to 9%, but the peak was 1.1 GB. |
| A timer slack of 1 ms for the benchmark's cloudlets | The runtime's monitor thread fell from 10% to 5% of all CPU. Too little to run them otherwise than in the field. |

Keeping each vote's match when a scheme differs in a few events was not built. To know that a vote is untouched takes its
phrases and their look-ups, which are 45% of a count, and exactness would rest on a list of all that `Match` depends on.

## Where a benchmark's cores go

With 50 cloudlets at the daily load, 15 times faster than life, a report costs 1.3 to 2.4 ms in all. At 21 reports a second nearly each has a
commit of its own, and wakes an idle process. The commit, with its two syncs, is 21% of all CPU, the runtime's monitor and scheduler 18%,
HTTP 12%, and the benchmark itself 23%, most of it its HTTP client and scheduler. The emulated links do not show. Reading the words is under 10%.
So the cost is the kernel's for each request, and it did not fall measurably. One sync a commit would need a log in front of bbolt. Waiting
to gather a commit would slow every sender that waits for its receipt.

## A cloudlet reads each report up to three times

On an idle machine a cloudlet on 2 cores took 9,100 reports a second, against 12,400 or more at e62e221. A profile gives 35% of its time to reading: 16% for the vote, 12% for the receipt's
warning about the pin, and 10% for the scan for calls. Reading once and sharing the result should bring it back over 10,000. That has not been built.

## `crest rank` with the trained reader

Two million reports of the daily case (seed 7001). A profile gave reading 46%, counting 18%, parsing the file 10%, the collector 6% and learning about as much. Each report is read once, and matched once in each of its six epochs, since the catalog changes.
8 s on 8 cores allows 64 CPU seconds, which is about what the run takes without reading. So the goal needs every stage to be halved, and it is missed.

| Change | Gain by itself |
|---|---|
| A count hashes a report's names only if its sender has disputed something | 5 of the count's 37 s, in the profile before it |
| A window gets its room before a step holds it | Live votes fell from 325 to 166 MB |
| The heap may grow by half between collections, in place of 80% | About 160 MB, for about a tenth more CPU |

The first two rows ran alternately, on ten cores of a machine with a load of 100. So wall times say little, and none was taken on an idle machine.

| | CPU, s | Peak memory, MiB | Wall, s |
|---|---|---|---|
| 068a042 | 352, 347, 314 | 1,019, 1,044, 1,012 | 73, 91, 68 |
| With a cheaper reader and the first two changes | 129, 113, 114 | 1,115, 1,121, 1,186 | 43, 33, 30 |
| And the third | 129, 132 | 988, 981 | 39, 44 |

`crest verify` counted and sampled every window again for each revision. It now keeps each producer's answers while its window stays the same. For 41 rankings of 40 cloudlets, that took 30 CPU seconds against 42, in one run each.

## The roofline of `crest rank`

Two million reports of the daily case (seed 31077), on 8 cores of an idle machine, three runs of each in turn:

| | Wall, s | CPU, s | Peak memory, MiB |
|---|---|---|---|
| 068a042 | 39.0, 32.7, 33.9 | 287, 242, 252 | 1,001 to 1,023 |
| 89e00166 | 18.2, 16.1, 16.3 | 123, 109, 110 | 973 to 1,022 |

Each version printed the same bytes every time. They read and learn differently, and in each epoch 21 to 25 of their top 25 agree in place, and in score within a tenth.

The cores are 85% busy, so the floor for this work is 13.7 s. A profile of 117 CPU seconds gave reading 57, parsing the file 16, counting 13, the collector 11 and learning 8.
The goroutine that takes the lines and then learns had 14, most of which no other core can share. So a free reader would leave 7.5 s of work for each core, and a serial path as long.
The goal of 8 s needs both a far cheaper reader and learning in parallel, and is missed. What else was looked at would give about 2% each, and was left: validating JSON while it is tokenized, and sliding a window without a copy.

## Revisions of the state's peak

`crest-bench gather` on the records of three epochs and 51 rankings took 75 s, of which `crest rank --steps` took 47. The 22 minutes that it once took did not recur.
The records were of an earlier commit, so that run timed the work, and its rankings differed. Its profile gave `Rank` 14 s, and showed the work below, which is now spared or spread. The gains were not timed again.

| Work | In that profile |
|---|---|
| Each ranking that lacked a cloudlet hashed the lexicon once for every district, also at the hub | 1.5 s, or 30 ms a ranking |
| The central count added up every guard in a map | 1.5 s on one core, of three |
| `--matches` found each producer's forwards in turn | 1.1 s |
