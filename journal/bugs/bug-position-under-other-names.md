# A position under other names was dropped without a word

**Found by.** A lead from a model tester of the clients.

**How it showed.** A report with `"location": {"latitude": ..., "longitude": ...}` was saved with no position and no warning.

**Cause.** A location without `lat` and `lon` was taken for an empty one.

**Fix.** It gets the warning that half a pin gets. It is not read, since a retry across an upgrade would then be a different report, and be refused.

**Test.** `intake.TestAPositionUnderOtherNamesGetsAWarning`.

**Cost.** None.
