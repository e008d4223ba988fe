# A recovery leaves a site that was off with no notice

- **Found by** a model tester, with `recovery_blanks_newest_notice`. It is a cost of [another fix](bug-restore-puts-old-notice-back.md).
- **Steps:** Post a notice, stop a cloudlet, and post another. Stop the hubs, recover one, and start the cloudlet.
- **It showed** so: Its form has no notice, though the ledger lost nothing and the hub lists the newest notice for that site.
- **Cause:** `Postman.deliver` takes any other notice at a cloudlet for a later one, even if the ledger has it as an earlier one.
- **Test:** `hubs.TestASiteThatWasOffGetsTheNewestNoticeAfterARestore`.
- **Fix:** The index keeps each notice's key, and only a notice that the ledger lacks counts as a later one.
