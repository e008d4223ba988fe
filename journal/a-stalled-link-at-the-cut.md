# A stalled link at the cut

**The problem.** In two of three steady epochs at full size, the last healthy cloudlet was heard after 1.17 to 1.22 s, and the leader then waited until 1.37 and 1.56 s for one slow link that had stalled. Computing began only after that.
A region has 100 slow links. By the generator's rates, one of them has stalled since the learning cut at 53% of all cuts. So this sets the median.

After the cut, silence proves little. An answer's three pieces take a slow link until 1.12 s, its repeat until 1.25 s, and a busy machine sends up to 0.3 s late.

## The options

| Option | |
|---|---|
| Give up sooner after the cut | Not built. It gains 0.2 s, and leaves out any healthy cloudlet that is that late. |
| The cloudlet sends signs before the cut | Not built. It takes half the bytes, but the hub cannot tell whether the cloudlet meant to send any. |
| **The hub probes before the cut** | Chosen. It needs no new message, and the hub counts only probes that have really left. |

The hub sends each distant link four probes, 0.4 s apart, so that the last answer is in 0.3 s before the cut. A link that answers none is given 0.1 s more than one way after the cut. If it had healed by the cut, it is heard by then.

- **Why four.** With 2% loss each way, three would mark one of 100 healthy links in every 160th epoch, and four in every 4,000th. Its answer must then be late too, for it to be left out.
- **Why apart.** At 22 kbps one fade lasts longer than four probes in a row.
- **Why not later.** A ranking waits for up to 2 s for a cloudlet that it has heard since the cut. A link that stalled just after answering a late probe would cost that.

The probes cost a slow link 410 bytes an epoch, and the mean cloudlet 20. Fleets under 100, epochs under 20 s, budgets under 30,000 bytes and links with a daily cap get none.

Going on without a cloudlet begins the step again, which took 1.1 s at full size with a full window. So the step goes on without a stalled link at the cut itself, while the others' answers are on their way. Only publishing waits.

## What it gains

200 cloudlets with far hubs, in virtual time, where computing is free. One slow link stalls in each epoch. These are the first rankings' delays, in one run each:

| The stall, s from the cut | -20 to 10 | -10 to 10 | -5 to 15 | -3 to 7 | -1 to 9 | -10 to 0 | -10 to -1 | -50 to 20 |
|---|---|---|---|---|---|---|---|---|
| Before | 2.28 | 2.25 | 2.28 | 2.30 | 2.24 | 1.64 | 1.64 | 1.63 |
| With the check | **1.80** | **1.75** | **1.75** | **1.70** | 2.24 | 1.64 | 1.63 | 1.64 |

The two links that had healed by the cut were counted in both. The earlier start of the step shows only on real machines.

**What is left.** A stall that begins in the last 2.4 s still costs the longer wait. That is 12% of cuts.

## A slow link's spare pieces

With the check, the next run at full size had its last push after 1.38 s in both of its first epochs, each time from one healthy slow link. The push before came after 1.13 and 1.17 s.
That time fits a lost first piece, though no packet was traced there. A link that has lately met a queue held its spare pieces back for 0.4 s, and two of 100 slow links lose a first piece at each cut. A large fleet's distant link now sends them at once: after 30 ms, where it took 430 (`lane.TestADistantLinkOfALargeFleetSendsItsSparePiecesAtOnce`).

## What else was tried for the last answers

At full size in virtual time, the last healthy answer comes after 1.02 to 1.08 s, against a limit of 0.95. It is a slow link's of five to seven votes, or another link's whose first piece was lost.

"Try sending a fleet's spare pieces in fixed phases" sent an answer's two spares F/2 and F after it, in place of a random pause of up to F ([the model, and F](scattering-the-answers.md)). These are three runs of 500 cloudlets each:

| Mean answer | The last, s: random pause | Fixed phases | Over 1.25 s: random pause | Fixed phases |
|---|---|---|---|---|
| 30 B | 1.00 to 1.05 | 0.72 to 0.76 | 0 | 0 |
| 60 B, as at the region's peak | 0.83 to 0.93 | 0.73 to 0.78 | 0 | 0 |
| 100 B | 1.01 to 1.09 | 0.77 to 1.65 | 0 | 0 to 1 |
| 150 B | 1.46 to 1.76 | 1.70 to 3.05 | 2 to 4 | 8 to 14 |

The slow links hide that gain, and a heavier load is left out more often. So it was reverted.
