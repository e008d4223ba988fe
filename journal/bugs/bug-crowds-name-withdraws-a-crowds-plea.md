# Anyone could withdraw a plea of the form's crowd

**Found by.** A model's reading of the code, after a tester had used the crowd's name against a call without a reporter.

**How it showed.** In a test, a withdrawal as `form-crowd` that named a guessed origin was saved.

**Cause.** A correction may name any report of its own reporter, and that reporter is everybody's.

**Fix.** Only the form's id, which is a secret, names such a report. An origin alone gets 403.

**Test.** `intake.TestTheCrowdsNameTakesBackNoReportByItsOrigin`.

**Cost.** None.
