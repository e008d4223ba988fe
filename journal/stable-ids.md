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

## Splits that the next sample takes back

Listing each announcement beside the truth showed what the means had hidden. Most merges were right: they joined fragments of a cold start, or undid a split.
Over half of the splits parted one true event, and were merged back within three epochs, so each cost two changes. The earlier trial had delayed both, and the cost in events came from the merges.

Ten worlds, 24 cloudlets and 12,000 reports an hour, one run each. Three seeds:

| | Shown once | F1 | Changes an hour |
|---|---|---|---|
| Before the trail | 22.94 | 0.9333 | 5.4 |
| With it | 22.87 | 0.9325 | 5.1 |
| And only: a split must show in two reviews running | 22.89 | 0.9333 | 3.0 |
| And only: small moves count only among reports that the board shows | 22.82 | 0.9319 | 4.4 |
| That, and events that no ranking has shown join in silence | 22.82 | 0.9319 | 4.0 |
| All three | 22.81 | 0.9322 | 2.6 |
| The last two, and learning means no split at all | 22.79 | 0.9323 | 2.2 |

Four other seeds, each row with the one above unless it says otherwise:

| | Shown once | F1 | Changes an hour |
|---|---|---|---|
| With the trail | 22.71 | 0.9355 | 5.8 |
| All three | 22.76 | 0.9358 | 2.6 |
| The part must be heavy enough to rank | 22.73 | 0.9355 | 2.1 |
| No change of a live event is worth an announcement | 22.73 | 0.9355 | 2.1 |
| An unranked part is not merged, and higher shares between live events | 22.73 | 0.9353 | 1.7 |
| But a third of the whole may part, a top-5 part need not wait, and only a light part stays unmerged | 22.77 | 0.9358 | 2.1 |

The last row was the base of the choice, since a fused event or a late leader is worse than an announcement. The rules that gained by announcing less of what really
moves (higher shares, and no fewer than three reports) were left out. An event that waits for its second review keeps its entry: left free, it shed the part to no event,
and the part was then founded in silence. As kept, and after a change of the grouping, those seeds give 22.85, 0.9409 and 2.6.

Haiti, a city of scattered needs, still had 50 splits: parts of four reports kept leaving the wide events that held them. A part must now outweigh the last *ranked* score,
hold eight sampled reports unless the scene is small, and earn its split alone, not beside another part. Three central replays went from 123 splits to 73, and
the ten worlds from 2.4 changes to 2.2, with 22.88 and 22.86 shown once. Twelve reports did no better than eight. Last, a move between live events
that the groups clearly bear out is announced, and no longer taken back, since that kept a mistaken name for ever.

Three new seeds give 22.82, 0.9363 and 2.4 changes an hour, from 0.7 on `nicknames` and `template` to 7.7 on `evacuated`. The goal of one is missed. Forbidding every
meant split still left 2.2: much of the rest is right merges of fragments that an event's first few reports made, and the scorer counts those too.

### No ID joins in silence

Letting events that no ranking had shown join in silence was wrong. Search, calls and rankings on demand all give such IDs. On a real cluster, one that search had
given stayed without `merged_into` while another event counted all its reports. Ten worlds, 24 cloudlets, 12,000 reports an hour, two seeds, one run each:

| | Shown once | F1 | Changes an hour in the top 25 |
|---|---|---|---|
| In silence | 22.90 | 0.9373 | 1.65 |
| Each such join is announced at once, and never taken back | 22.90 | 0.9373 | 5.0 |
| **An unranked event has the rules of any other** | 22.89 | 0.9369 | 3.0 |

The last was chosen: it has no special case, and a light part may still fade before it is merged. It takes the count further from the goal of one, but the
joins that it adds were happening before, unsaid. The figures above this section were measured with silent joins.

### Haiti on a real cluster

The Ushahidi file, imported with `--over 108s` into seven cloudlets and a hub on one heavily loaded machine, with `--epoch 3s --window all` and the GeoNames towns.
Links were not slowed. A client polled every 10 ms. Each run had 38 rankings, and `crest verify` passed them all. The versions took turns.

| | Median delay | Worst delay | Splits | Merges |
|---|---|---|---|---|
| e62e221 | 0.24, 0.33, 0.22 s | 0.72, 0.92, 0.40 s | 27, 26, 24 | 27, 24, 25 |
| Now | 0.24, 0.21, 0.27 s | 0.44, 0.81, 0.44 s | 24, 23, 26 | 12, 12, 15 |

One run before the trail had 56 splits and 13 merges. The delays differ by less than the machine's noise.
