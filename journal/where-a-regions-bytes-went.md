# Where a region's bytes went

## The problem

[With 1,000 cloudlets](region-on-real-processes.md), each took 17 KB up and 21 KB down an epoch, where a fleet of 200 took 4 KB in all. First rankings lacked up to 113 healthy cloudlets.

Our guess was that busy cloudlets were sent the whole catalog. It was wrong. A trace of every message and packet, in virtual time, showed that no cloudlet was busy. The rounds alone, in `crest-bench simulate`, took 1.5 KB and left nobody out.

## What the trace showed

| Cause | Bytes | Change |
|---|---|---|
| The leader lost its lease, and every link began again. Those links were the missing ones. | Up to 4 KB of hellos, and the window's votes | In the links and the consensus |
| The gallery's question overtook a quiet cloudlet's labels. The cloudlet waited 2 s, and said that it had no count. The gallery then sent it the whole scheme, uncompressed. | 90 KB each | It waits a tenth of an epoch. If it must count again, it gets only [its part](parts-of-the-catalog.md). |
| The first excerpt, which every cloudlet got at once, and again from each new leader | 3.3 KB each, or 16 s of the hub's line | Excerpts take turns at 25 KB a second, leave out far events, and outlast a link. |

We took the first excerpt for the region's 25 heaviest events, and cut those, and it fell only to 2.9 KB. It came with the ranking of an empty epoch, so it had no events at all. A small catalog was sent whole, with the grid of 300 districts, which only samples use.

With 240 cloudlets on a line of 1 Mbit/s, the last labels came 4.4 s after the cut without turns, and within 2 s with them.

## A steady epoch now

For a mean cloudlet with 17 reports an epoch, at IP level:

| | Bytes | Of which payload |
|---|---|---|
| Votes, affirmations and results | 1,660 | 810 |
| Calls: nine packets, each acknowledged | 1,530 | 490 |
| The successor's standby session | 560 | |
| Sample texts | 470 | |
| Keep-alives | 420 | |
| All | 4,700 | |

That is the fifth of seven true epochs, in one run in virtual time with far hubs. It is twice the region case's load for each cloudlet. Headers and acknowledgements are most of it.
One first ranking lacked a healthy cloudlet, which was on parts and had been asked again. A ranking now waits for a cloudlet that it has heard since the cut.

## The choice between quiet and busy

| Seen | Cause | Change |
|---|---|---|
| The daily case sent 43% more | It turned quiet in one empty epoch, and a link kept its kind for three | Only a busy link keeps its kind. |
| Pleas on 12,000 bytes: revisions came 5 to 8 s later than before quiet cloudlets | 200 votes an epoch took half of the budget. The cloudlet was then missing, and the hub reconsidered only those that it had counted. | It reconsiders all, and one cut's votes may take a third of the budget. In the simulator the votes fell from 23 KB to 0.5. |
| Without districts, a sixth of a thin fleet was busy at twice the bytes | A window could have only 100 votes, so that a new leader gets it in one flight | 300 where a successor is briefed. We tried 300 everywhere, and a leader that started from nothing took 2.6 s in place of 2.0. |
| A new leader of 30 cloudlets waited 5.6 s for the busiest | Under a light load a busy cloudlet is asked for all its votes, and only a quiet one's are passed to the successor | Its window no longer makes it busy there. In the simulator that ranking took 3.9 s, and now under 1.3. |
| The catalog's cost was taken at four times its bytes | Entries were counted before their coding | Measured: a quarter. |

## Against the text

For the top 25 alone, at the region's load, shipping the text takes 1,501 bytes an epoch. The goal is fewer, and it is missed.

| Change | crest |
|---|---|
| Before | 2,000 |
| The longer quiet window, as with three hubs, and excerpts at 60 bytes an epoch in place of 150 | 1,690 |
| The comparison spares crest the keep-alives that its own messages replace, as it does the text | 1,631 |
| Excerpts without the grid, and with the quick coding | 1,606 |

With the window of a lone hub it is 1,834.

crest's payload is 433 bytes and the text's 388, but crest also tells each cloudlet its reports' events, which takes one more packet and its acknowledgement.
Three more savings were counted and not built: half of each sender's hash (40 bytes), a coding of votes that learns from the window (about 55), and shorter fixed fields (35).
The first would let two senders pass for one. All three together would only just reach the goal.

## Memory

The busiest cloudlets' memory was mostly garbage. Their budget rose by 256 KB for each report of the last minute, which was meant for floods. It now rises only beyond eight reports a second.
The region's eight busiest cloudlets and four ordinary ones, in epochs of 60 s with five minutes' reports, took 29.9 MB in the median and 33.3 at worst. After that change they took 24.3 and 26.0, and 23.8 and 25.1 with a budget of 22 MiB in place of 24.
