# Absence is not evidence

## The problem

At e62e221 a step saw only the cloudlets that had answered. An event whose cloudlet was cut had no reports, so it faded.
On its return two ruled parts were one event again, a new alias gave a new ID, and a resolved event was "reported again".
Each took one cut across one epoch's end to show, and none was announced.

## Options

| Option | Why not, or why |
|---|---|
| Keep a missing cloudlet's last evidence in the sample | Not built. A replay would need each old sample's cuts and vocabulary, and the evidence leaves the window during a long cut anyway. |
| Learn nothing while any cloudlet is missing | Not built. Among 400, one nearly always is. |
| **Each event remembers its 12 main witnesses** | Chosen. While a quarter of their weight is missing, the event may only be extended. A lost witness halves every two windows, so it does not hold an event for ever. |

That stops the known causes. For the unknown ones, each review ends with an audit: the sample is matched against the old
and the new entries, and a move of a quarter of an event's reports is announced or taken back, whatever led to it.

## What the audit missed

Two tests look for the rest. `TestOutagesChangeNoIDUnannounced` lives one history of rulings and new words twice, once with
outages. `TestFaultsMoveNoIDUnannounced` runs generated storms through the rounds, with a third of the cloudlets out for up to
eight epochs and two hub crashes, and follows every report from ranking to ranking. They found two causes.

- **Hefts were relative.** An event's heft was its weight against the last group in the sample, which kept the links quiet
  as all scores rose. With a cloudlet missing, the last group was another, a present event's heft jumped by five, and it took the
  missing cloudlet's reports from its namesake. The audit could not see them. A heft is now the logarithm of the event's own
  score, and a returning witness's reports are checked for having changed hands.
- **A move in two steps.** Learn dropped a name, which left 32 of an event's 43 reports to no event: no move, so nothing to
  announce. Rank then found them under a guard, and founded them under a new ID. An event now keeps a name whose loss would
  shed a third of its reports as a group. Freezing the whole entry was tried first. It also kept wrong wide shapes, and cost
  0.7 and 0.6 events shown once on two of four workloads.

The storm's judge was wrong at first. It weighed a move against only those of an event's reports that still matched something,
so six strays of an event of some thirty counted as most of it. It now counts them all.

## Results

An hour of storm at 12 to 36 cloudlets, eight worlds in turn: `go test ./test/identity -run Faults -storms 104 -v`.

| Learner | Reports | Storms | With an unannounced move | Merges and splits an hour | Top 25 shared with a cold step |
|---|---|---|---|---|---|
| Before the one likelihood | 20,000 | 104 | 2, of 7 and 11 reports | 4.3 | 23.8 |
| With it | 12,000 | 104 | 3, of 4 to 17 reports | 6.4 | 23.7 |

The goals of no such move, one change an hour and 24 shared are not met. In the one move that was traced, the event had been merged,
with an announcement, into an unranked one, and its 11 reports left that for a third. Weighing a move against only the reports that
rankings have counted, and not this epoch's too, was tried on the worst storm. Two other moves appeared, one of 17 reports, so it was dropped.
The audit sees a sample, so certainty would take exact counts of the reports that two catalogs match differently.

## Moves in several steps

That change of the judge was a mistake. It hid real moves, such as 25 of 30 and 12 of 23 reports, whenever the event had also shed many to no
event. The first judge is back. By it, 8 of the 104 storms had a move. Tracing each report through the catalogs showed one root: the audit
compared a catalog with the one before, and commanders compare a ranking with the one before.

- An event shed reports to no event, by a lost name, kind or shape, or by fading, and a later step gave them to another.
- A review merged an event, and the ranking's own growth then took its reports from the winner, of which they were a small part.
- This epoch's reports were left out of the move but not out of the whole, so 4 of 7 looked like 4 of 17.

An event now remembers its *strays*: the keys of sampled reports that it lost in silence. Each audit goes by the event that a report was counted for.
That replaced the rule on shed names. Keeping an event's old entry instead was considered, but it cannot tell its own reports from a neighbour's that also fit.

Now 2 of those 104 storms have a move (7 of 13 and 4 of 6 reports, of which the sample held 4 and 2), and 2 of 56 new ones (7 of 9, 6 of 6).
Old reports are sampled least, so the gate is still not certain. A judge that never forgets a small shift was tried too, and flagged the leftovers of announced merges.
In the first new case the reports left in the epoch of an announced merge, for a third event. In the second, only a revision had ranked the event, probably
after the review in which it shed them, and strays are kept only for known events. Neither cause is confirmed. Keeping strays for every contender is the next thing to try.

## A trail of counted reports

Patching cases had not converged: 4 of 160 storms still had a move, and 6 of 160 a few commits later (up to 31 of 52 reports). They shared two roots.
Each audit saw only the sample in hand, which lacks old reports and missing cloudlets. And it ran inside learning, so nothing watched `Adopt`,
a revision that came after the next Learn, or any other way into a ranking.

| Option | Why not, or why |
|---|---|
| Cloudlets count under the old and the new scheme, and send the flows | Not built. It is exact for two rankings, but a move may take six, so each cloudlet would keep and match under a window of schemes, after the cut. |
| Keep old schemes at the hub, and match a sample under each | Not built. It says nothing of a missing cloudlet, of a ranking that takes no sample, or of reports that are now read otherwise. |
| **Keep sampled reports themselves, with the event that last counted each** | Chosen. A report is noted while it is young and likely to be drawn, and is then known until it leaves the window. |

The *trail* is used twice. Learning's audit matches it beside the sample, and takes back or announces what it would move. Then each ranking of the newest epoch
matches it under the final scheme, and announces whatever is still untold. The second check knows nothing of causes, so new ways to change a catalog need no new rule.
It replaced strays, absorbed events, the estimate of unsampled reports and the "doubtful" transfers.

Two holes that had only been suspected were reproduced by hand (`test/identity/past_test.go`), and both fail before the trail:

- Learn drops a twin that nobody has seen, and a revision of the epoch before then ranks it. The trail alone missed this one too, since
  that revision took no sample. A revision that ranks a new event after the next Learn now takes one.
- A past epoch founds an event on ground that another has since grown over. Its reports now enter the trail, and the next review merges it.
  The storms' judge now follows such events as well.

A first version announced one lone report's move three epochs running: after a merge it went by the old event, and forgot what had been told since.

The trail is 2,400 reports, shared so that light events keep all theirs. At 200 cloudlets and 400,000 reports an hour it is 60 KB, or 83 KB of a state of 182 KB as JSON.
Keeping it took 15 ms of CPU in each Rank, part of it a second matching of the sample that has since been removed. It is still a sample: a few leftovers of a large event can move unseen.

With `-storm-reports 12000`, the four failing seeds pass. So do 200 new storms (from seed 1000) before the last rules on splits, and 489 more (from seed 2000) after them.
Those have 2.2 merges and splits an hour, against 6.0 before the trail, and a cold step shares 23.79 of the top 25, which still misses 24.

Seed 16, which was not among those, then failed: with an event's main cloudlet missing, a neighbour grew over 5 of the 6 reports that the ranking still had of it. The trail's 26 others
made that a small share. While an event is unheard, only what can be heard of it now counts as kept, so the change is taken back.

Following the reports of unranked events too, 8 storms had 21 moves before [their joins were announced](stable-ids.md#no-id-joins-in-silence), and 4 after, each from an event of 4 to 7 reports.
The trail does not hold unranked events.
