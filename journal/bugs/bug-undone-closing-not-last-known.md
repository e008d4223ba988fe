# An event whose closing was undone was not in `last_known`

**Found by** a model tester, with `undone_closing_not_last_known`.

**Steps.** Use two cloudlets, epochs of 3 s and a window of 60.

1. Save 50 reports of a fire at p1. Resolve it, and wait for a ranking.
2. Kill p1, wait for a ranking, and undo the ruling.

**How it showed.** The fire was in neither `events` nor `last_known`. If p1 is killed before the ruling, the undo brings the fire back to `last_known`.

**Cause,** from reading the code. `step.justSilenced` looks only at the events of the ranking before, which lacks the closed ones.

**Fix.** For a window, snapshots keep the last row and the shares of each event that a closing took out. If a holder goes missing meanwhile, the event is remembered like a ranked one, and shown once the closing is undone.

**Wrong guess.** That only ranked events need keeping. The property test closed a last known event, and had its cloudlet return and leave again.

**Tests.** `rulings.TestAnEventWhoseClosingIsUndoneWhileItsCloudletIsMissingIsLastKnown`, `TestALastKnownEventFollowsBordersAndUndos`.

**Cost.** Up to 100 such rows in each snapshot, for a window after their closings.
