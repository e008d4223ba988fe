# A restore lost the calls of a cloudlet that had been retired since the backup

- **Found by** a model tester, with `restore_loses_retired_cloudlets_calls`.
- **It showed** so: An open call was gone for good, though its cloudlet still ran.
- **Cause:** Calls come again over a link, and the witness brought back the retirement, which ends all links.
- **Fix:** If the ledger lacked a retirement, that cloudlet may link for a week after the restore. It counts in no ranking. A revoked key stays shut out.
- **Test:** `hubs.TestARestoreGetsBackTheCallsOfACloudletThatWasRetiredSince`.
- **Cost:** That key can make calls for a week, unless it is revoked.
- **What no fix can remove:** A revoked key may be a thief's, so that cloudlet's later calls come back only if its disk is exported by hand.
