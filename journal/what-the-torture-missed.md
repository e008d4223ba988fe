# What the torture missed

## The problem

The torture passed e62e221 over thousands of rankings. Yet cutting one cloudlet for one epoch could merge two events,
change an ID or cancel a ruling, and the reports of a long cut were never counted. Each takes about ten seconds to show by hand.

## Why

| The old torture | What that hid |
|---|---|
| Half of each event's reports went to one cloudlet, and the rest everywhere. | No cut ever took a whole event away, so absence was never mistaken for an end. |
| Every report had a pin, and the rules never changed. | An event known only by name changes its ID when it gets a place. |
| The judge took a step's word for which rulings held, and took any ruling with a `note` as void. | A revision under later rulings, and a ruling that lapsed by a cut, were both "exact". The judge had been taught the product's behaviour as the specification. |
| It judged each published ranking, and no report. | A ranking that is never published breaks nothing. Cuts of twice the window were already in the plan, so reports were going uncounted in passing runs. |
| `revised` asked for a revision only within 30 s of a partial ranking, as the docs did. | The same: a documented limit had become an excuse. |
| No ruling named an event that another had named, and there was no restore. | Photos go astray only in a chain of merges and splits. |
| `crest verify` shares the product's computation. | It passes every failing run below. Equality with a wrong definition is no check of it. |

Most of these were deliberate, "so that the outcome is beyond doubt". The lesson: make the *expected* outcome beyond doubt by
deriving it from the contract, and not by removing the situations in which the product's answer is hard to predict.

## What changed

- One cloudlet hears every third scene, and every ninth has no pins. Four faults are new: `long-cut`, `cut-and-load`, `close-and-cut`
  and `restore`. The commander nests merges, undoes them in either order, resolves and marks false. Some reports are denials.
- The judge works out for itself which rulings hold in an epoch, from `from_epoch`. A note on a ruling is a violation, unless it announces that a closed event
  is back with new reporters. A closing cut is checked against the receipts' times, and then used, as epochs' cuts are.
- `counted` starts from the receipts: each must lie in some ranking's window. Texts are traced as photos are.

## Against e62e221

```sh
crest-bench torture --crest OLD --seed N --for 90s --rate 100 --epoch 2s --round-trip 40ms --slack 1m --denials 0 \
  --faults cut,long-cut,cut-and-load,close-and-cut,hub-kill
```

| Seed | Rankings | Unannounced ID changes | Rulings undone, or a closed event back unannounced | Reports never counted | Another event's photo, showings | A muted sender's photo, showings | `crest verify` |
|---|---|---|---|---|---|---|---|
| 1 | 142 | 0 | 2 | 1,518 of 23,271 | 39 | 16 | passes |
| 2 | 142 | 1 | 1 | 1,369 of 25,123 | 0 | 127 | passes |
| 3 | 147 | 7 | 2 | 659 of 23,584 | 9 | 3 | passes |

The runs also have 55, 136 and 41 violations of `exact`. Those that were traced are revisions and late epochs under later rulings, as are the other events' photos.
With `restore` in the list, none of six restores was announced.

## Choices

**Stories beside the torture.** Whether two spots 130 m apart are one event is the product's choice, so the torture's judge cannot
say what a split should give. `test/outage` can, because it only compares before with after. It also reproduces each fault on
every run, where the torture needs two things to meet: one seed in three showed no ID change.

**A restore prunes the record.** The alternative was to judge the history before and after as two records, which needs a second set of
end-of-run rules for a history that was cut short. Instead the recorder reads everything again, and the judge drops what was first read
after the backup and never again. The dropped rankings still count for `counted` and for reuse of IDs, but are not recomputed.
Other changes of the ledger wait from backup to restore, so an enrolment or a token is never lost in the torture.

## What went wrong

The judge's first two findings of its new kinds were its own errors. A lost ID answers with no description, which it took for reuse. And after
the first of two nested splits it forgot that a scene might be under the other part, until a ranking showed which.
