# The last build at full size

## The question

**Is every ranking of the whole region still right after the bug fixes, and what do those cost at that size?** None has run with more than 800 cloudlets, or in true epochs with dark districts and lost sites.
One machine cannot tell, for the reasons in [where the time goes](where-the-time-goes.md#the-questions). The smallest cluster is the same nine machines of 8 cores, once.

## The run

It is e36c43cb, with the commands and conditions of [the earlier runs](where-the-time-goes.md#the-run) and the new seed 940101, without profiles. It ran once, and held the machines for 55 minutes. The limit is still 1.55 s.

**No violation was found in 166,667 reports, 148 rankings and 44,100 of districts.** [The independent count](independent-count.md) covered 44,691 rankings. No cloudlet logged an error. Times are seconds after the cut.

| Epoch | 1 | 2 | 3 | 4, site lost | 5 | 6 | 7 | 8, site lost | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Cloudlets in the ranking | 1,999 | 1,200 | 1,293 | 1,437 | 1,627 | 1,863 | 2,000 | 1,999 | 1,999 | 2,000 |
| A new leader | | | | 2.36 | | | | 2.21 | | |
| Pushes taken in: half | 0.46 | 0.45 | 0.44 | 2.43 | 0.45 | 0.45 | 0.46 | 2.24 | 0.44 | 0.46 |
| 90% | 0.57 | 0.54 | 0.54 | 2.50 | 0.56 | 0.56 | 0.55 | 2.24 | 0.55 | 0.58 |
| The last | 1.12 | 1.98 | 1.06 | 4.44 | 1.12 | 1.07 | 1.09 | 2.24 | 1.17 | 1.10 |
| Ranked | 1.25 | 2.06 | 1.16 | 4.67 | 1.23 | 1.60 | 1.44 | 2.24 | 1.28 | 1.18 |
| Committed, as the leader learns | 2.10 | 2.89 | 1.99 | 5.63 | 2.20 | 2.61 | 2.43 | 3.68 | 2.27 | 2.07 |
| **First read** | **1.86** | **2.67** | **1.82** | **5.30** | **1.89** | **2.38** | **2.19** | **3.44** | **2.18** | **2.00** |
| Times the limit | 1.2 | 1.7 | 1.2 | 3.4 | 1.2 | 1.5 | 1.4 | 2.2 | 1.4 | 1.3 |
| At 9580eb30, on another seed | 2.10 | 1.81 | 1.83 | 3.28 | 2.42 | 2.36 | 3.58 | 3.56 | 3.86 | 2.53 |
| Healthy cloudlets that it lacked | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Revisions | 2 | 26 | 35 | 31 | 28 | 19 | 1 | 2 | 2 | 1 |
| The leader's CPU-s, within half an epoch of the cut | 69 | 52 | 88 | 155 | 310 | 632 | 151 | 88 | 91 | 107 |
| The host's share of the worst cloudlets' machine | 41% | 36% | 19% | 15% | 26% | 37% | 22% | 31% | 25% | 19% |

**Every steady epoch is within twice the limit, and meets the goal of 3 s. The median of 2.1 s misses its goal, and so does one failover.** The hosts were less busy than at 9580eb30, so the better figures are no proof of a gain. The fixes show no cost in delay at this size.

| Single requests | How many | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| A receipt | 166,667 | 4 ms | 179 ms | 1.4 s |
| A call, from its receipt to the board | 681 | 1.7 s | **13 s** (goal 5) | 18 s |
| A district's row shows its first photo | 11,467 | 2.8 s | over 60 s, in 171 rows | |

A hub reached 2.4 GB, against 2.2. A cloudlet took 14.2 KB an epoch, against 13.7. From cut to cut, the busiest hub's worst epoch took 487 CPU-s, against 441.

Until 90% of the steady pushes were in, cloudlets computed for under 1% of the time, and were on disk for up to 0.1%. They were not yet sending for 16% to 23%, sent or queued for 3% to 10%, and waited 53% to 58% for the distance and 17% to 21% for others.
The leader used 17% to 41% of its cores and no disk. Its line sent for 11% to 33% inward, and 39% to 46% outward. **They mostly waited, for distance.**

## Why the last were last

- Of the last five in eight steady epochs, 20 of 40 were slow links, and the other 20 lost a packet.
- In epoch 2, one healthy link of 64 kbps needed 20 packets, and came at 1.98 s. Why is not traced.
- In epoch 4, the successor had to ask one slow link again, which answered at 4.44 s. That is the known `busy-cloudlet-slows-a-failover`, or a lost copy like it.
- The slow calls are not traced.

[What stands in the way](where-the-time-goes.md#what-stands-in-the-way) is unchanged.
