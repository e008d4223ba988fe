# A hidden photo was shown again after a restore

- **Found by** a model tester of the operator's tools.
- **It showed** so: It came back at another size, and so under another ID.
- **Cause:** A hiding held only the preview's ID. Its look was in an item that the backup lacked.
- **Fix:** The ledger keeps the look of each hidden photo, and so do the witness and, for the last 24 hidings, the memo.
- **Tests:** `ledger.TestARestoreFromAnyPointKeepsTheFleetAndWhatWasShut`; `hub.TestAMemoAloneKeepsAReplacedKeyShutAndAPhotoHidden`.
- **Cost:** Up to 1.3 KB in each memo.
