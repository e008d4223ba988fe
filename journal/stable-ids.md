# Keeping IDs and entries steady

## The problem

Each epoch's sample is grouped afresh, and a borderline grouping flips with the sample. Commanders
see each flip as a merge or a split, and each changed entry goes down every link.

## Choices

**The catalog is consulted after grouping, not during it.** One test, `apart`, decides whether two
groups are two events. It asks for strong evidence to part what was one event, and little to keep
apart what were two. That leaves the grouping itself testable without a history.

**Not every new event is a split.** At first any group that an event had matched was announced as
one: 30 an hour on the tiny gulf workload. Most were a few strays, pulled in by a name. Founding those
as new events took 23 to 8. A real split must also matter to the ranking; with more leniency for wide
events, that took highlands mid from 18 splits an hour to 9.

**A split is judged by the reports that move.** Calling such strays no split let an event be founded
from up to a third of another's reports in silence. Now the new entries are matched against the sample,
and one that takes counted reports is announced, or else not founded. Reports of the current epoch were
never counted, so an event that erupts beside another is still new. Founding light neighbours early, before
a heavier event has counted their reports, took splits from 1.8 to 1.5 an hour on 21 workloads.

**An event remembers its gazetteer aliases.** A report that says an alias is read as the place's own name,
so once the alias is dropped nothing else shows whose report it was, and its event got a new ID unannounced.

**A step's version lives in the state.** The ledger already stores states, so `crest verify` can tell which
steps an earlier release made without a new record. It skips them, since their code is gone.

**Rulings lie over the events, and do not rewrite them.** A ruled merge is an order that the view
applies, while learning goes on with the parts. So undoing it only removes the order, and both IDs
come back with current shapes. Rewriting the entries would have needed a saved copy that goes stale.
The cost is that an evidence merge may involve an event that is shown under another ID, which the
announcement must allow for.

**A change of the rules gets a second, lenient match.** Entries hold features as the old rules read
them. On a running cluster, a new kind turned E-8 into E-12, and a place's alias moved all of E-9's
reports to E-3, both unannounced. Matching leniently in every epoch would hand a silent event's ID to
whatever comes next on its ground, so it is done only in the review that follows a change.

**An event's alias merges by an order.** Adding only the name left a third of the reports with the event
that went by it, since the nearer event wins a name. An order can be undone, and a redirect cannot.

**A closing ruling ends after a silence.** It first held for ever, and a new fire at a resolved one's
place, heavier than all else, was never shown. Fading is not the test, since an event that is merely
light fades too, and a revision may revive one where nothing can be announced. The order notes the silence.

**Names are sent as text,** not hashes, so that cloudlets can forgive a typo. They are most of the view.

## Size of the view

Gulf, with a uniform sample at about 60 reports for rank 25, counting the entries' own bytes:

| | Events | Whole view | New entries an epoch |
|---|---|---|---|
| First version, mid | about 115 | 14 to 16 KB | 1.1 to 2.7 KB |
| Now, daily | 100 to 121 | 6.0 to 7.9 KB | 0.4 to 0.9 KB |

The first version kept every word seen twice. A name is now sent only if about three sampled reports
have no other. The aim of 3 to 5 KB is not met.

## Fewer announcements

Once strays were followed, moves that had been silent were announced. Of 250 announcements in 32 storms, a third were new splits, a third
moves between two live events, and a quarter merges. Means over ten worlds at 12,000 reports an hour and three seeds, one run each:

| | Shown once | F1 | Changes an hour |
|---|---|---|---|
| Before strays | 22.77 | 0.9293 | 6.0 |
| With them | 22.81 | 0.9299 | 6.9 |
| A change of names that moves reports between live events is taken back | 22.81 | 0.9302 | 6.0 |
| And so is any other change that does | 22.78 | 0.9298 | 5.4 |
| And a merge or a small split must show in two reviews running | 22.64 | 0.9274 | 3.1 |
| In place of the last three, twice the odds for a split | 22.68 | 0.9285 | 6.5 |

Waiting for a second review halves the changes, but shows a wrong ranking meanwhile, so it was dropped. Taking changes back was kept, unless the
change brings the event a tenth more besides, so that a growing event is not held. On new seeds:

| | Before strays | With them | And changes taken back |
|---|---|---|---|
| 12,000 reports, 50 workloads | 22.47, 0.9241, 7.0 | 22.47, 0.9241, 8.6 | 22.42, 0.9235, 7.1 |
| 60,000 reports, 30 workloads | 23.15, 0.9359, 3.3 | 23.15, 0.9360, 4.1 | 23.15, 0.9361, 3.5 |

The goal of one an hour is missed. In storms with faults it is 6.5, from 0.7 on `tags` to 12 on `highlands` and 22 on `evacuated`, and a cold
step shares 23.8. Much of the rest is a grouping that flips with the sample, which no rule about IDs cured without costing events.
