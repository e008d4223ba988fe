# Why a catalog, guards and threshold rounds

## The problem

Two things are wanted at once: an exact global top 25 from small summaries, and one identity for an
event that every cloudlet names differently. Each has a known answer, and each answer assumes that
the other problem is already solved. Threshold algorithms prune by key, so they need shared keys.
Clustering makes shared keys, but wants the reports in one place. Pruning first loses an event whose
ten fragments are each too light to be pushed. Clustering first hauls everything.

## Prior art

The project's research notes had only abstracts and other people's implementations at hand, and
this summary rests on those notes.

- **TPUT** (Cao and Wang, 2004) takes three phases. Local top lists give a threshold τ, everyone
  sends what exceeds τ/m, and the keys that could still win are completed. It is exact. But with
  400 producers τ/m is a few reports, so the second phase sends most of what there is, and on flat
  scores it can cost more than sending every count.
- **TPOR, TPAT and their successors** give each producer its own threshold. We keep that idea in its
  simplest form: floors in proportion to load.
- **Babcock and Olston (2003)** leave constraints standing between queries. We keep the spirit (the
  hub forecasts, so the push usually settles the ranking) but not the standing state; see
  [bounds.md](bounds.md).
- **SBR** (Arye, 2014) bounds sets of keys instead of naming them. Our bucket ceilings are a cousin.

None of them reconciles identities.

## Why approximate methods do not serve

KLEE estimates the missing partial scores from histograms and Bloom filters. Search engines ask each
shard for a longer local list and hope. Both fail on exactly the event that matters here: the one
that is modest at every cloudlet and large overall. They also fail silently, so a commander cannot
tell a right ranking from a wrong one. The same goes for finding events from a uniform sample alone:
it would be simpler than guards, but it rules out the long tail by luck.

## The design

The hub keeps a small catalog of events and sends it down, so that keys agree. It learns that
catalog from a sample, which may be approximate because it only defines what the events *are*.
Scores are then exact sums. Whatever matches no event is summed under guards, and the same bounds
that prove the top 25 prove that no guard is heavy enough to hide another event.

"Exact" needs something to be equal to. That is one pure function, Step, written against four
questions. The central tools answer them by counting, and the hub by rounds.

## Designs that were rejected before any code

A throwaway model, made for the design notes, counted payload bytes per cloudlet per epoch for 400
cloudlets and 2 million reports an hour, with one seed and no headers. These are its figures, not
measurements of crest.

| Design | Skewed | 300 equal leaders | Why not |
|---|---|---|---|
| Send every new (kind, cell, name) count | 746 | 1,120 | Cheap on average, but it grows with the load, and the busiest link sends 10,767. It is the baseline to beat. |
| Textbook TPUT, given the true IDs for free | 460 | 2,202 | Nobody has the IDs, and three phases wait three times for the slowest link. |
| No catalog: bound map blocks, and fetch all counts in those that might matter | 1,449 | 8,928 | Exact and stateless, and the first plan. The top events hold half of all reports, so opening their blocks costs more than sending everything. |
| Catalog and guards | 362 | 1,089 | Chosen. |

The price of the choice is state: the catalog has a history, so a ranking can be checked only by
replaying the ledger's steps in order.
