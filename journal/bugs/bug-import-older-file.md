# An older file's all-clear cancelled a newer call

- **Found by** the model that fixed the importer, in its own review.
- **It showed** so: "We have been rescued" of 08:00, imported after "trapped" of 11:00, marked the call and ended the vote.
- **Cause:** A cloudlet takes what came last for a sender's last word, and the import could not ask what a sender had said.
- **Fix:** Before it sends, the import has each cloudlet search its log once for the file's senders (`/v1/reports/traces`). An all-clear that may be older than a saved trouble is saved as a withdrawal under a reporter of its own. Merely without a reporter, it showed as `disputed`. That replaces saving the call again.
- **Tests:** `importer.TestAnOlderFileCancelsNoNewerCall`, `TestAnAllClearEndsOnlyWhatIsKnownToBeOlder`, `TestFilesInAnyOrderLeaveTheNewestCallStanding` (property), `TestAnOldExportCancelsNoCallAtAnotherCloudlet`, `TestOnlyAnOperatorLearnsWhoHasReported`.
- **Cost:** Each import reads each log once. Such an all-clear ends no older trouble either. One of the same day as a call in another file, without clocks, leaves the call open. From afar an all-clear needs `--token`.
