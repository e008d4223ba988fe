# A correction that came early survived its original's withdrawal

- **Found by** a model tester of the reader.
- **It showed** so: B corrects A, and arrives first. X then withdraws A, and B still counts. So does C, if it corrects B and arrives between A and B.
- **Cause:** An early correction is saved as correcting nothing, so no chain of seqs leads from the original to it.
- **Fix:** When it saves a correction, the log looks for a version that came out of turn for that id, and has the correction name that (`store/overtaken.go`). `crest rank` does the same. No saved report changes.
- **Tests:** `store.TestAWithdrawalReachesACorrectionThatCameEarly`, `central.TestAWithdrawalOfAnOriginalEndsACorrectionThatOvertookAnother`.
- **Cost:** One more look-up for each correction. In an export, `corrects` is then the early version's seq, while `corrects_id` is as sent. Such a withdrawal marks the early version's call, and not the original's.

A later correction that overtakes is [another bug](bug-overtaking-correction-stays.md).
