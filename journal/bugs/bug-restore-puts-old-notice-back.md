# A restore showed citizens a notice that had been replaced

- **Found by** a model tester, with `restore_puts_old_notice_back`.
- **It showed** so: "Leave by Highway 23" came back in place of "Highway 23 is under water".
- **Cause:** The hubs sent their notice to any cloudlet that held another.
- **Fix:** A notice from before a restore replaces none that the ledger has lost. That site shows none until a commander posts again.
- **Test:** `hubs.TestARestorePutsNoReplacedNoticeBack`.
- **Cost:** The hubs list the backup's notice until it is replaced.
