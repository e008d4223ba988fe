# An earlier reporter's correction reopened a resolved event

**Found by.** A model tester of clients' records.

**How it showed.** One of ten corrected their report after the ruling, and the event was back.

**Cause.** The replaced report was skipped before it could mark its sender as an earlier reporter.

**Fix.** Any closed report of trouble marks its sender, replaced or not.

**Test.** `rulings.TestACorrectionByAnEarlierReporterReopensNothing`, and `tally.TestCountFollowsTheContract`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
