# A resolve that holds again leaves its incident assigned

**Found by** a model tester, with `redone_resolve_leaves_incident`. The event leaves the ranking, and its incident is not closed. 2a105fa shows it too.

**Steps.** Resolve a ranked event, undo that, set the incident to `assigned`, and undo the undo. Without the assignment, the incident is closed.

**Cause,** from reading the code. In `incident/part.go`, a new status drops the part's closings, and `obey` skips later turns of a closing that the part no longer has.

**Fix.** A new status suspends the closings and keeps them, so an undone undo closes the incident again. It costs nothing.

**Test.** `incident.TestARestoredResolveClosesWhatWasAssignedMeanwhile`.
