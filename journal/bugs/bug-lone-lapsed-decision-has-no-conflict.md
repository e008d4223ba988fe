# A row whose only decision has lapsed has no conflict

- **Found by** a model tester, with `lone_lapsed_decision_has_no_conflict`, on separate processes.
- **Steps:** Take a backup. Give a call to Boat 3, and let its site hear that. Cut the link, give the call to Boat 7, restore the hub, and heal the link.
- **It shows** so: The row is open and names Boat 3, without `conflict`. It has `conflict` if it was acknowledged before the backup. It had none at d2f32024 either.
- **Cause:** `isDisputed` in `calls/owner.go` looks only at rows with two decisions or more.
- **Test:** `calls.TestARowWhoseOnlyDecisionHasLapsedHasAConflict`, marked as open.
- **Fix:** A row with one decision is checked for a dispute too. The test is no longer marked.
