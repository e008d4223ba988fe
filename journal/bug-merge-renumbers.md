# A merge still renumbers reports, and counts them from then

**Found by.** The model tester `core`.

**How it showed.** Reports that had faded came back as new when the mirror returned after a rollback.

**Cause.** Two logs gave out the same seqs, and a log's times only rise. So one side's reports must follow the other's, with new seqs and times.

**Fix.** In part. The witness makes a rolled-back cloudlet hold its reports, so the logs do not part. If the witness was put back too, they do. A sender's older report can then follow a newer one, and an old receipt's seq names another report.

**Test.** `test.TestARolledBackFolderWaitsForItsMirrorAndThenLacksNothing`. `mirror.TestAMergeKeepsTheOrderAndTheSeqsOfReceipts` is marked as a known bug.

**Cost.** Nothing more.

**Tried and failed.** Neither of two ways was built. Always yielding to the mirror would move cuts that hubs have published. Saving a sender's newer reports again after the older would add reports that nobody sent.
