# A second Learn, so that the fleet need not count twice

## The problem

[On 13 machines](state-on-many-machines.md), the state's rankings took 4.5 to 17 s, although the pushes were in after 1 s. The simulator repeats those epochs from the same seeds, down to the cloudlets that they lack.
A trace there showed that three of four epochs without a failover had a second count. Two were for an event that had reached the top 25 since the learning cut, 120 s before. The third only divided a guard.

The guess had been that districts cause most second counts. They cause none: a district's new event [waits for the next epoch](../docs/known-issues.md). So publishing the top 25 first would have gained nothing.

A second count cannot be made quick there. Its floor is 4.5 s, since 1,000 questions of 300 to 500 bytes must leave through 2 Mbit/s. Without one, the floor is 1.25 s, the time that tells a dead cloudlet from a lost packet.

## Options

| Option | Verdict |
|---|---|
| A shorter lead once the catalog is down | Not built. A warm Learn took 25 to 46 s on real machines, so the lead could only be halved. The learning cut would also depend on the ledger. |
| Learn from the drafts of the push | Not built. They come 3 to 8 s before the cut, too late for a new scheme and a new draft. |
| Ask only the cloudlets that could hold the event | Not built. A floor proves a share small, and never zero, so an exact score needs nearly all. |
| Let Rank learn before the cut, and record that as its lesson | Not built. Each revision and each returning cloudlet voids a lesson, and a new leader would not have it. |
| **A second, small Learn as a step of its own** | Built. |

Thirty seconds before the end, each cloudlet sends a thin sample of the unmatched votes since the learning cut. The step founds only what has surged to half the threshold, and is committed only if it changes the scheme.
It waits for nobody and can always be left out, since Rank's guards still find whatever it misses. It runs only where the lead is 40 s or more. [The daily case](the-tail.md) had no second count in 300 epochs, and pays nothing.

## What each change gained

Virtual time, 1,000 cloudlets with the slow links, a tenth failing. Seconds are until a ranking had every healthy cloudlet. These runs were traced and not checked against the central count; smaller ones were.

| Change | Seed and epochs | Without it | With it |
|---|---|---|---|
| The second Learn | 93101, first two | 6.6, 5.8 | 1.8, 2.1 |
| | 93102, first two | 2.3, 6.8 | 2.3, 2.0 |
| The same from a lead of 40 s, not 60 | 55 cloudlets, 3811, second | 3.7 | 1.3 |
| Nobody is asked for all its votes once Learn has seen a surge | 93102, first after a quiet one | 4.0 | 2.3 |
| No wait for the queues of cloudlets that are silent since the cut | 3821, four, no slow links | 1.25, 1.9, 1.4, 1.25 | 1.25, 1.3, 1.4, 1.25 |
| Nor for the bytes of a slow link whose first packet is overdue | 93101, three | 3.5, 2.1, 2.1 | 3.5, 1.5, 2.0 |

With all of them, ten epochs of the new seeds 3831 and 3832 took 1.27 to 1.94 s, with a median of 1.7. The second Learn costs 0.2 to 0.4 KB a cloudlet in an epoch in which it finds nothing, and about 1.5 s of the hub's CPU when it does.

**Both real runs had waited exactly 4 s in a storm's first epoch,** and the simulator had not. The first guess was that the long catalog had inflated the measured round trips. But the benchmark begins with an empty epoch, and the simulator did not.
After it the hub still believed in a small load, and asked the cloudlets that joined late for all their votes. One of those had 22 kbps.

**A new leader built the same scheme again and again.** Its Rank starts anew for each batch of cloudlets that call, which costs no virtual time. Keeping the scheme and the trail between attempts (`step.Outset`) took its computing from 6.0 to 2.2 s, one run each on a busy machine.
A failover takes 4.7 to 6.5 s in virtual time, as before: the pushes have no drafts, and queue at their terminals.

## Wrong turns

- A cloudlet resumed its epoch's *first* push for a new leader. After a second Learn that one is useless, and the failover took two more exchanges. It now resumes the last that came before the cut.
- The step first ran at a fixed time. On real processes a cold Learn ended only 34 s before the cut, so the samples were not in, and that epoch counted twice. It now waits for them, until 12 s before the end.
- A missing draft seemed a good sign of a dead cloudlet. But most of the generator's faults strike in the last second, after the draft. It was not built.

## What is left

- Two of some 35 epochs needed a pull. In the one that was traced, the ceilings of a guard added up to just over the threshold. With slow links that took 3.5 and 4.9 s. The drafts could show such a guard seconds before the cut.
- An event that rises from nothing to the top 25 in the last 30 s still costs a second count.
- Rank computes for 0.2 to 0.4 s after it has gone without somebody, which virtual time does not show.

## Two other cases, measured in virtual time

A gazetteer of 5,000 more places, loaded 280, 15 or 1 s before a cut, left every ranking of 400 cloudlets under 0.4 s (seed 3801, 500,000 reports an hour). That leaves out the CPU for indexing it and reading the window again.

A surge among 120 cloudlets, with a tenth struck around the cut, took 2.1 s (seed 3802): 1.0 s to give up the first dead ones, and 1.1 s for the second count and the next. The goal is 2 s. Nothing was changed for it.
