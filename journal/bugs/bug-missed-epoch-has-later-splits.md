# Missed epochs were ranked under later splits and undos

**Found by.** Admitted in the documents, and shown by model testers of the rankings and clients' records.

**How it showed.** An epoch that the hub missed showed a split that was ruled after it ended.

**Cause.** A split needed evidence, so such an epoch took the next ranking's catalog.

**Fix.** It takes the earlier ranking's, and the recorded orders of the rulings in force then. See [the restored
split](bug-restored-split-crashes-hubs.md).

**Test.** `rulings.TestAMissedEpochHasItsOwnSplits`, and the model test.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
