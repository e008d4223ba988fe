# A merge still renumbers reports, and counts them from then

**Found by.** A model tester of the core.

**How it showed.** Reports that had faded came back as new when the mirror returned after a rollback.

**Cause.** Two logs gave out the same seqs, and a log's times only rise. So one side's reports must follow the other's, with new seqs and times.

**Fix.** The logs do not part wherever the cloudlet can know that it may be short. It holds its reports until the mirror answers if its witness is ahead of the folder, is new, or is a copy of the file.

**Test.** `test.TestARolledBackFolderWaitsForItsMirrorAndThenLacksNothing`, `TestAMachinePutBackFromItsFilesKeepsTheSeqsAndTheOrderOfReceipts`.

**Cost.** A mirrored cloudlet that is moved or upgraded is not ranked until its mirror has answered once.

**What no fix can remove** (`mirror.TestAMergeKeepsTheOrderAndTheSeqsOfReceipts`). After an image of the disk's blocks is put back, the cloudlet reads the same bytes as after a power cut that its mirror did not survive. There it must go on, give the next seq and be ranked: a mirror that fails must not take a sound cloudlet out of the rankings. So it gives that seq here too, and two receipts have one seq. The mirror is the first that can tell, and the merge then keeps every report.
The order is kept if no hub has counted the newer reports. Once one has, a published cut covers every seq up to theirs, so the mirror's older reports must either follow them or change what that cut holds.

**Tried and failed.** Always yielding to the mirror was built, and run on real processes with six reports on each side. It keeps the order, and gives the newer six new seqs in place of the older.
But the published rankings then count other reports than the log has under their cuts: `crest verify` could not check 6 of 25, where it checks all now. It was dropped, since a ranking's exactness is the stronger promise.
Three more ways were rejected on paper. Saving a sender's newer reports again after the older would add reports that nobody sent.
Marking an older all-clear as replaced would make `crest rank`, which works that out from the export, disagree with the hubs. Giving it a reporter of its own, as an import does, would change a confirmed report, so that its retry is saved again as the newest word.

**Outcome.** A report now has an [origin](../origins.md), which a merge keeps, and its place in the order goes by that. Only the `seq` still changes, for the reason above. The test is now `mirror.TestAMergeKeepsTheOrderAndTheOriginsOfReceipts`.
