# A restore lost the calls of a cloudlet that had been retired since the backup

- **Found by** a model tester, with `restore_loses_retired_cloudlets_calls`.
- **It showed** so: An open call was gone for good, though its cloudlet still ran.
- **Cause:** Calls come again over a link, and the witness brought back the retirement, which ends all links.
- **Fix:** If the ledger lacked a retirement, that cloudlet may link for a week after the restore. It counts in no ranking. A revoked key stays shut out.
- **Test:** `hubs.TestARestoreGetsBackTheCallsOfACloudletThatWasRetiredSince`.
- **Cost:** That key can make calls for a week, unless it is revoked.
- **A revoked cloudlet** was first put down as beyond a fix, since its key may be a thief's. That was the wrong question: the hubs had held its calls, and only had to keep them. On a revocation each hub now copies them from the journal to a file beside its witness. Each later incarnation commits those that it lacks (`hubs.TestARestoreKeepsTheCallsOfACloudletThatWasRevokedSince`).
- **Rejected:** letting the revoked key link for calls whose digests the witness has. A stolen machine does not call.
- **Cost:** One pass over the journal for each revocation, and the witness's folder holds texts.
- **What no fix can remove:** If every hub's folder and witness are lost, the calls are only on the revoked cloudlet's disk. Its export brings them back.
