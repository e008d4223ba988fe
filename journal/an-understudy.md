# An understudy

## The problem

[A successor has every cloudlet's copy](standby.md) a second or two before it is elected, and did nothing with them. Then it computed for 1.2 to 2.1 s, while it took in 2,000 links.

A profile of one such failover in `lab/sim`, with 2,000 cloudlets and 100,000 votes in the window, had 3.6 CPU-s from the new leader's start to its ranking:

| | CPU-s |
|---|---|
| Stand-ins read their briefings | 1.26 |
| They count and answer | 1.19 |
| The step | 0.22 |
| The rest, such as the collector | 0.9 |

A run at full size showed a second cost. One copy did not suffice, so the step waited 1.9 s for that cloudlet. Meanwhile the others said Hello, which replaces their stand-ins, and the ranking came 1.7 s after the wait.

## The options

| Option | |
|---|---|
| Make the stand-ins cheaper | Worth doing, but half of the work would still be 0.6 to 1 s. |
| The successor runs them in every epoch | 2.5 CPU-s an epoch at a follower, for a failover that hardly ever comes. |
| Begin to lead as a candidate, muted | Every part of a leader starts from the ledger, which is not final until the term's first entry commits. A candidate that lost would also have used up its standby sessions. |
| **Only the rounds begin early** | Chosen. |

Once a ranking is due and two heartbeats are missing, the hub that has the briefings makes its Coordinator, and looks at the port's copies without taking them. That Coordinator sends nothing and proposes nothing.
Its clock stands still, so no rule for late cloudlets had to learn of elections. When the hub leads, it goes on only if the steps, the state, the marks and the fleet are those that it began from. Else it is thrown away, and the hub starts as before.
It then waits for missing cloudlets as any new leader does. Answers never change, so they outlast the Hellos.

Four things were wrong with the first version, all found by reading:

- It ran the whole step for each batch of copies, so the slow links' batch waited behind a step that was then thrown away. It now looks for copies between turns.
- One copy that did not suffice held it at its first exchange. It now goes on without such a cloudlet, and the new leader calls that one first. Before, the call stood behind the whole fleet's, since the hub had a copy.
- A step over half of the fleet may pull sums that the whole fleet's would not. Those questions are forgotten with each batch.
- What it learnt from a few cloudlets shaped the new leader's questions to the rest, and could keep a straggler out of a second count. That is forgotten too.

**The gain alone:** in `lab/sim`, the new leader's last piece of computing before the ranking fell from 163 ms to 1 to 22 ms, and no stand-in works after the election. Virtual time cannot show more. On a machine at a load of 200 to 500, `BenchmarkSwarm` gave no usable time.

## At full size

One run of 2,000 cloudlets on real machines had the first version, and two failovers. Before, such failovers took 8.0 and 7.5 s.

| Linked | Led | Computed | First read | |
|---|---|---|---|---|
| 1,324 | 2.32 s | 2.40 s | **3.60 s** | The leader's commit took 1.49 s, where a steady one takes 0.85. A new leader ranks without Learn's samples, so its entry may be further from the draft. That is not measured. |
| 1,935, with a full window, and districts just back | 2.52 s | 6.29 s | **7.17 s** | See below. |

In the second, the step had to learn and count again. The understudy did all of that for the first 1,612 copies, until 4.18 s, and the hub then did it again for the whole fleet. Looking for copies between turns mends that.
By then the Hellos had replaced the stand-ins by ones that wait for their links, and one lost packet there cost 2 s. So **a Hello now waits** until the first ranking is committed, for at most 5 s. It does not if the ranking needs that link, or if it is from another process or log.
In `lab/sim`, with 4% of the briefings and copies missing, one of four failovers went from 4.2 s without a healthy cloudlet to 2.9 s with it. The other three did not change. Neither change has been run at full size here.
A step that counts twice still takes about 3.4 s of a successor's four cores, from 0.8 s on. The gallery took another 1.4 CPU-s, as it resumed beside that.

## Cloudlets on parts of the catalog

A push under a part was never copied, since only the leader had the touches that prove it. The new leader then sent the whole catalog, because it judged 52 KB by the link's rate alone. That leaves in windows that double, and all such cloudlets share the hub's line.

| Option | |
|---|---|
| Brief the successor on all touches | 5 KB for each busy cloudlet, and their changes, in every epoch. |
| **Brief it on the part's events, and copy the touches that are newer than the question** | Chosen. The successor makes the same part, which the digest proves, and checks those touches as the leader would. |
| Put a pull under that part too, without any touches | Built ("Let a new leader use a push that was made under a part, and call first the cloudlets that it waits for") and taken out. No failover of 60 random scenarios, or of the runs below, would have used it. |
| **Count the catalog's round trips** | Chosen, for a cloudlet whose copy is missing. It then gets its part. Not measured alone. |

`lab/sim`, with 300 cloudlets of a region in 200 districts, 300,000 reports an hour and a catalog of 40 to 62 KB. Its election takes 1.2 s, and its commit no time. The figures are seconds to a ranking with every cloudlet.

| Failover at cut | 2 | 4 | 6 | 8 |
|---|---|---|---|---|
| Before | 4.0 | 1.2 | 19.7 | 11.6 |
| Copies under parts | 1.2 | 1.2 | 18.1 | 1.2 |
| And round trips counted, with other changes that gave it another course | 1.2 | 5.9 | 1.2 | 1.2 |

Before, the last failover sent 1.3 MB of catalogs.

## What stands in the way

- **A busy cloudlet that is asked for all of its votes has no copy.** The hub asks so while the step samples densely. In the two slow failovers after the change, no busy cloudlet had a copy or resumed a push, which fits that. Each then needs its link and a question: 1.4 s more, or 4.6 s on a slow link.
  The successor would need the votes that the link has sent so far, as it has a quiet cloudlet's.
- **A push that is asked for too late has none either.** With 40 cloudlets of a state in epochs of 60 s, Learn waited for slow links until 0.4 to 6 s before the cut. Six failovers in virtual time took 2.1, 2.2, 3.2, 7.0, 7.1 and 24.5 s. In the last, the leader died before Learn had committed.
  The code from before all this took 2.8, 5.6 and 5.5 s for the first three, and a later build 4.2, 7.2 and 8.1 s. Many changes lie between them, and each run takes another course. The fourth fault above is a suspect, and was fixed.
  The case then ran on three seeds of each code (`generate --case state --cloudlets 40 --districts 4 --reports-per-hour 200000 --seed 790301`, and `run --virtual --epoch 60s --hubs 3 --fail-leader kill --fail-every 2`, seeds 790311 to 790313). All six runs were stopped in their last epoch, so no ranking was checked.
  Until a ranking had all 40, the nine failovers took 2.7 to 14.0 s at 5c2981ea, and 2.6 to 9.3 s at e376f1dc. The medians were 5.4 and 5.0 s. So it is no worse, and misses the goal of 3 s as before.
- **A long push is copied only after a timeout,** so that a steady epoch does not pay for it twice. Near hubs elect after 0.85 to 1.0 s, and have those copies at about 2 s.
- **The whole state waits for its few missing copies.** In `lab/sim`, with 1,000 cloudlets and 5 million reports an hour, none was on parts. Two and seven copies were missing at two cuts of three, and those rankings took 3.95 and 3.2 s, behind the others' resumed pushes. Why they were missing is not traced.
