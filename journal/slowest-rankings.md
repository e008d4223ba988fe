# The slowest rankings

## The problem

With the median near its floor, the worst epochs of 80 real processes took 3.4 s with a surge, 2.5 s with a tenth of the fleet failing and 5.7 s with loss in bursts.
The torture, at epochs of 2 to 5 s, had rankings 15 s late and skipped epochs 148 s late. The simulation showed none of this: its links had no budgets, its leader
died only in calm weather, and nobody had run it with a surge and fades together.

| Case | Floor, s | Why |
|---|---|---|
| Daily | 0.35 | One way, and the push's bytes. |
| A new event after the learning cut | 1.1 | A catalog down, and a recount up. |
| A cloudlet dies at the cut | 1.25 | A lost push has come again by then, and only that tells the two apart. |
| Both | 1.65 | The recount leaves when the cloudlet lags, at 0.9 s. |
| Fades, p99 | 2.8 | About two links of 64 kbps are in a fade at each cut, of 0.47 s on average. The longest of 200 is 2.5 s. |
| The leader dies | 1.95 | The election, and a round trip ([resumed-push.md](resumed-push.md)). |

## Where it stands

`crest-bench simulate` on six workloads (seeds 41 to 46) of 50 five-minute epochs each: 400 cloudlets, but only 150,000 reports an hour, for lack of memory. Computing takes no time.
Every ranking was checked. The runs are from before "Ask cloudlets outside a ranking for their push too". Misses are in bold.

| Case, 300 epochs | Median, s | p99 | Worst | Goal |
|---|---|---|---|---|
| Daily | 0.37 | 0.41 | 1.05 | 1.25 |
| `--shape surge`, in every fourth epoch | 0.37 | 1.12 | 1.14 | 1.5 |
| `--struck 0.1` | 1.25 | 1.25 | 2.54 | 1.5 |
| `--burst 3` | 1.14 | **3.34** | 4.00 | 3 |
| `--fail-at 0s`, in every second epoch | | 2.02 | 2.60 | 2.5 |

Under fades 142 first revisions lacked a healthy cloudlet, and in the other cases one. The slowest epochs under fades, and the failing fleet's 2.54 s, were not traced.

## A hub that fell behind and stayed there

Once an epoch was late, the next one's Learn and Rank took four or five exchanges, which with one laggard in each is an epoch of 5 s. `storm` in the simulation's tests
copies the torture: eight cloudlets, of which two or three are faulty, two failovers in a minute, and 200 reports a second. Each change ran by itself, on eight seeds.
Cells are the p90 and the worst delay in seconds, and how many rankings took over 5 s.

| Change | 5 s epochs, of 88 | 2 s epochs, of 208 |
|---|---|---|
| None | 7.8, 13.3, 20 | 23, 71, 119 |
| A ranking that is sure to need samples takes them before it counts | 5.2, 9.3, 12 | 2.6, 5.0, 0 |
| A silent link gets no time for its bytes | 5.7, 7.8, 11 | 21, 63, 99 |
| Nor does the sample of a cloudlet that is only just back | 7.4, 9.0, 19 | 23, 61, 115 |
| A new leader's wait shrinks as the fleet links | 7.0, 12.4, 18 | 25, 82, 110 |
| A link that its budget holds lags at once (removed again) | 7.8, 13.3, 20 | 23, 71, 119 |
| **All** | 3.2, 9.5, 3 | 1.8, 3.8, 0 |
| And cloudlets outside the ranking are asked for their push too | 2.8, 7.1, 3 | |

We blamed the waits for laggards first, and the largest gain was elsewhere. An overdue epoch goes without a Learn, and so counted without samples. Where unmatched reports have no guards it then
always found that it needed them, and began again: five or six exchanges, where a Learn and a Rank take four. The price of all this is that a first revision lacks 1.5 to 1.65 cloudlets, not 1.48.

On real processes, `torture --seed 5 --hubs 3 --for 80s --rate 120`, one run each, on 32 cores that were shared at a load of 50 to 220:

| Version | Median, s | Worst | Missed deadlines |
|---|---|---|---|
| Before | 4.3 | 11.6 | 4 |
| With the first four changes, and those to the queue | 2.7 | 7.4 | 0 |
| With all, at a load over 200, when a commit took 0.5 to 1.6 s | 6.4 | 18.8 | 22 |
| And questions leave before the backlog commits | 1.2 | 5.3 | 0 |
| The same with `--epoch 2s` | 0.5 | 5.5 | 0 |

The third run showed what virtual time cannot: a late epoch's questions waited in the outbox while revisions were computed and committed. They now go first, and a sample is asked ahead
by its usual size, not its largest. The load was lower afterwards, so these runs do not say how much of the gain is theirs. A hub that needs a whole epoch for its two steps still cannot catch up.

### When most links go dark

The torture (seed 77102, three hubs) had a ranking 9 s late. Six of nine links went dark just after a restart. A silent link lagged early, but a step that lacks half of the fleet waits
until each is *overdue*, and that still allowed twice the time of a whole sample at 64 kbps. A link that has been silent for 2.5 s is now overdue once the question is that old.
In `storm` with two such blackouts in place of its faults (seeds 20 to 25, 5 s epochs, 132 rankings), the p90 went from 4.8 to 2.7 s, the worst from 10.2 to 7.9, and those over 5 s
from 12 to 6, with as many cloudlets missing. The plain storm did not change. One that was still late waited its 2.5 s, and then took five exchanges.

### Skipped epochs

A late epoch started only when *every* link had room, came after all newer revisions, and rested whenever the next ranking was late, so each of its exchanges took an epoch.
The same storm with two outages of the hub, of up to 20 s each, in place of failovers. The changes add up, and cells are the median and worst delay of the skipped epochs, outage included:

| | 5 s epochs | 2 s epochs |
|---|---|---|
| Before | 37, 101 | 53, 141 |
| It starts without the links that have no room | 33, 59 | 39, 114 |
| It goes before revisions | 33, 59 | 31, 78 |
| It rests only around the cut | 26, 53 | 28, 71 |

Revisions of the last 30 s still go first, since they are promised. With that, and other dice, the worst were 45 and 125 s. That 125 s is 18 epochs after 40 s without a hub, on links whose budget
is 12.8 KB an epoch. Each takes a sample of its own window, so there the budget is the limit.

## Recounts that never ended

With `--shape surge` and `--burst 3` at 200 cloudlets, one ranking came after **52 s**, and was complete after 62. Rank learns a new event from its producers' samples, so a recount that drops a laggard
learns a slightly different one, and asks everybody again. Among hundreds of fading links each exchange has a laggard. The 5.7 s on real processes was probably this too.

| Option | Result |
|---|---|
| Never hurry an exchange that a dropout would void | Three surges took 2.4, 2.5 and 4.0 s. But a dead cloudlet then costs its whole deadline, and the storm's worst went from 8.4 to 14 s. |
| The same, only once a laggard of this step has turned out to be alive | The same figures. The storm's slow links prove it just as well. |
| **Then wait only for 1.6 s of silence** | The surges took 2.5, 3.4 and 2.5 s, with the changes below, and the storm's worst is 9.5 s. |
| Let the step name the dropouts as its teachers, and keep the event | Not built. It is the only way to make a death in the recount free. But a step would have two lists of producers, and under fades the ranking waits for the slowest healthy link anyway. |

Those who lagged before the recount were asked for it only after the ranking, which cost their revision 0.65 s. They now get it with everybody else.

## Learn waited too long

It waited for a dead cloudlet until 3 s before the end, and then had an exchange and its computing still to do. Each exchange may now take a third of the time that is left. With a tenth of 200 cloudlets
failing and 20 s epochs, the two latest Learns went from 3.0 s before the end to 5.3. That shows in no virtual delay, but a real hub computes for 0.5 to 1.8 s of it.

## A surge in three or four round trips

Of ten surges among 100 cloudlets, one took 2.4 s: push, pull, recount, pull. Both pulls were for one known event that had been forecast at 27% of the threshold, and had risen to it.

- The first count only gave the exact threshold. A surge to twice the forecast one now goes without it.
- The recount had a floor of zero, but left out sums that held only disputes, so the event stood at "912 or 913". They are now listed.
- A push gives an event exactly from 25% of the threshold, not 38%.

On real processes the recount took 1.35 s where the links need 0.72. The hub took 0.4 s of that, at a load of 170, in matching and keying the evidence several times over. Cloudlets took up to 0.11 s to
save the new catalog before they counted, and now do that afterwards.

## Not done

- **A shorter lead** would make rising events rarer in 20 s epochs, where it hides 40% of the reports. Below 8 s Learn loses its sample of rare names, and five-minute epochs would gain nothing.
- **Lagging at 0.6 s** when a link is silent would start a recount 0.3 s sooner. A busy cloudlet took up to 0.25 s to answer, and it is the one that holds the surge.

## On real processes, before this work

80 cloudlets on 8 cores, 20 s epochs, three runs of four timed epochs, alternately with e62e221. Cells are each run's worst, in seconds. Today's are in [docs/performance.md](../docs/performance.md).

| Case | At 15b428e | e62e221 |
|---|---|---|
| A sudden event | 1.98, 3.42, 1.94 | 3.24, 3.86, 2.90 |
| Flat scores | 0.88, 1.36, 2.55 | 0.52, 1.14, 0.55 |
| A tenth failing | 2.55, 1.29, 1.29 | 1.26, 2.69, 2.69 |
| Loss in bursts | 1.40, 1.44, 5.70 | 1.24, 1.34, 9.04 |
| The leader killed | 2.30, 2.76, 2.20 | 5.11, 6.15, 8.15 |
| A dense city | 4.25, 5.14, 2.86 | 34, 21, 15 |
| One photo of each event; three | 3.6, 3.7, 5.1; 4.2, 4.7, over 15 | 4.8, 3.8, 4.3; 4.8, 7.1, 9.0 |
