# Who a ranking waits for

## The problem

In a region of 1,000 cloudlets, first rankings lacked 20 to 113 healthy cloudlets. The coordinator was traced: each wait, each cloudlet that it gave up, and that link's state.

**Most of it was not the coordinator's.** The leader lost its office with no fault, up to three times in an epoch, and every link began again. With a steady leader, all 1,000 had answered by 1.07 s, and the rest of the 2.4 s was the commit.
But the trace also showed cloudlets given up that had been heard 0.2 s earlier. A ranking waited only for a cloudlet whose push was outstanding, and only until 0.2 s after that began to lag. It lacked live ones in five ways:

| Way | Seen |
|---|---|
| A cloudlet that Learn had lacked was asked *aside*, and nothing waited for such a question. | 50 slow links, given up 0.69 s after the cut. Their answers need 0.9 s. |
| A slow link whose answers had not been timed yet lagged at 0.8 s, and counted as silent before one round trip. | 10 of 200 at 0.91 s, and three revisions within 0.2 s. |
| One that had pushed could not join for want of its sample, which nobody asked for. | By reading the code. |
| None could join a recount, even where the hub held every vote and counting again cost no exchange. | 3 slow links at 0.74 s. |
| The time for stragglers ran from the cut, even while the hub's own line still held the questions. | 3 of 40, behind 40 kbit/s. |

## The design

Going on without a cloudlet and publishing without it are now two decisions. The first stays early, so that the others' pulls need not wait. The second goes by signs of life (`rounds/stragglers.go`):

- A silent cloudlet is given up as soon as before, 1.25 s after the cut.
- One that has been heard since the cut, or whose packets have only just left the hub's queue, is waited for while that goes on, until a second before the ranking is due.
- That time runs from when the hub had caught up, in CPU and on its own line.
- One that was waited for in vain gets no longer wait until a first ranking has counted it. So one bad link holds up one ranking, and not all.
- Where steps are dear, stragglers join together, since each joining runs the step again.

| Option | |
|---|---|
| Wait longer for everybody | Each death at a cut would cost that time, and in a region some link stalls at most cuts. |
| Rewrite the twenty rules of `laggards.go` around signs of life | Not built. They decide when pulls may start, and each has its measured gain. One check before publishing covers them all. |

## What it gains

`sim.TestAHubThatIsOnlyBehindLeavesNobodyOut` has 40 cloudlets with meshes and slow links, no loss and no fault. Its hub takes up to 13 s for a Learn in epochs of 20 s, behind a line of 40, 100 or 2,000 kbit/s. These are 24 seeds of six epochs, and the changes add up:

| | First rankings that lack a cloudlet, of 144 | Median delay, s | p90 | Worst |
|---|---|---|---|---|
| Before | 17 | 4.4 | 13.5 | 24 |
| Waiting for signs of life, and for the hub's own line | 10 | 4.7 | 13.6 | 40 |
| A slow link is not silent before its round trip; a late hub with dear steps does not insist on its Learn | 1 | 5.3 | 13.5 | 26 |
| The hub's queue counts as a sign, and a recount of held votes takes anybody | 0 | 5.1 | 13.6 | 32 |

The delays before are of rankings that lacked cloudlets, so they are not the delay that counts.

## A starved hub's backlog

On real processes with 0.3 of a core, 200 cloudlets and 20 s epochs, one run with 80 cloudlets dark for two epochs had every first ranking complete within 3.4 s. The last dark epoch was revised 9 s after the return's first ranking.
The one before was owed no revision, since the return's ranking counted its reports at over half their value. That rule explains part of "no past epoch is revised".
The rest is that a revision took that hub 4.3 s, and an epoch of 20 s leaves the backlog about 7. One that does not fit is thrown away by the next commit, and waits for its share in every sixth epoch.

**Tried and dropped:** leaving out the next Learn when the backlog had been cut short. In the simulation, the first revision after a return came after 53 s in place of 131. But a ranking without its Learn must often count twice, and took 7 to 11 s in place of 1. That is the wrong way round.

**Not built:** a Learn that follows its ranking. It is the only way to rank within 5 s on a hub whose Learn outlasts the lead. But a step assumes that a catalog which is newer than the last ranking is of a later epoch. With true epochs, the region's lead of 35 s holds a Learn of 4 CPU-s down to about an eighth of a core.

The whole-system simulator now enters these paths: its fault `leader-starved` makes each step take 0.6 or 1.5 s.

## A brief pause

A cloudlet that freezes for 1.4 s, from just before the cut, gives its first sign 1.6 s after it. Until then the hub hears exactly what it would from a dead one, and the ranking without a dead one is out at 1.25 s (`sim.TestABriefPauseLooksLikeADeathUntilTheRankingIsOut`).
Any wait has a pause that just outlasts it. Each second of waiting is paid by every healthy cloudlet at each death, whereas the paused one comes in a revision at once. So `brief-pause-misses-first-ranking` stays, as a case that cannot be told apart.
