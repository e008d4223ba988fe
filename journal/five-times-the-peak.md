# Five times the region's peak

**The problem.** At five times the peak, rankings took 3.3 and 8.6 s, with the leader's line out 89% busy. [The guess](where-the-time-goes.md) was that the catalog's changes for 31 busy cloudlets filled it.

**That guess was mostly wrong,** at least for the first epochs. A copy of the source printed each packet, in virtual time, for 500 cloudlets and 150 districts, with 250,000 reports an hour and a quarter of the line and its queue.
Busy cloudlets were sent 13 KB in an epoch. Learn's entry took the line for 20 s until the first follower had it, and until 4 s after the cut for the second. Meanwhile the links got about 2% of the line.
So acknowledgements waited for seconds. Cloudlets repeated their packets, knocked at the followers and sent hellos, and the last questions before the cut left after it.

The answers at the cut overflowed too. They had 155 bytes each, where [the line takes about 100](scattering-the-answers.md).

## The changes

- **Votes go ahead.** A quiet cloudlet with three or more unsent votes sends them 3 to 8 s before the cut, at a moment of its own. They then go without spare pieces, and the affirmation is short. Before, it took eight votes, and all went 1.5 s before the cut, or not at all on a fast link.
- **A long write to another hub leaves the links a third of the line,** while they have anything but photos to send. From just before a cut until its commit, nothing yields. At first it did so then for a ranking's own messages ("Leave the links a third of the line beside a long entry"). But a new leader's calls to the fleet count as those, and a failover took 4.78 s in place of 4.50.

One run each. The first was ended before its check, and the others had no violation. The last also has the faster commits of that day. Seconds are from the cut.

| | Epoch 1: 90% heard; the last | Read, with every healthy cloudlet: epoch 1 | Epoch 2 | Epoch 3 | Learn committed: epoch 1, 2 |
|---|---|---|---|---|---|
| Before | 0.95; 1.72 | 3.00 | 7.00 | 4.97, as a revision | -13.3, -7.3 |
| Votes go ahead | 0.53; 1.05 | 3.65 | 7.80 | Not run | -13.8, -7.7 |
| And a third for the links | 0.53; 0.97 | 2.25 | 2.80 | 2.30 | -14.3, -6.5 |
| **The same, but not while a ranking is due** | | **1.82** | **4.04** | **2.31** | Epoch 2: -3.3 |

The first change gains nothing while the links starve. Its 3.65 s was a wait of 2.5 s for a stalled link, whose probes could not leave.

## Heavy cloudlets on slow links

A run on real machines at this load, before those changes, had 26 busy cloudlets. Its first rankings lacked one or two, which seemed to be heavy senders at 22 kbps. So the first guess was right about those.

"Keep a wide fleet's heavy cloudlets quiet at three times the load" let a fleet of over 100 districts count as light up to a mean window of 480 votes. With the four heaviest senders put on slow links, one run each:

| | Epoch 1 | Epoch 2 | Epoch 3 |
|---|---|---|---|
| Without it | 2.41 s | 2.90 s | 2.22 s |
| With it | 2.18 s | 3.37 s, lacking one until 12.45 s | 2.54 s |

Three of the four were then quiet, and heard by 1.07 s. The heaviest was busy all the same. Its 10.7 KB of the catalog could leave only when Learn was committed, 5.6 s before the cut, and arrived 0.6 s after the cut.
That showed no gain, so it was reverted. It may be worth trying again at full size, once Learn commits earlier.

## What was already right

At the peak, nothing that can wait stands in front of a ranking's entry. The links queue at the hub, and make room for each piece that goes to another hub, so at most 25 ms of their packets are ahead of it. Briefings stop 0.3 s before the cut.
At full size, in the 0.5 s after a ranking was computed, the hubs had 99 KB of the line and acknowledgements 8.

## What stands in the way

- **Learn's entry.** In the second epoch it is committed only 3 to 7 s before the cut. The second follower's copy then shares the line with the ranking's entry, which takes 1.7 to 2.8 s. At the peak and at full size it has about 0.7 MB for each follower. A little more load, and it ends after the cut.
- **A busy cloudlet on a slow link** gets its catalog too late when Learn commits so late, and a first ranking then lacked it. It now [waits for it](bugs/bug-late-learn-blames-slow-links.md). A full window, and a failover, were not tried at this load.
- **The calls' frames** leave at the same moments in the whole fleet, and overflow the line at this load. That costs a cloudlet 410 bytes an epoch.
