# After a restore, a call can be closed by a closing that had been taken back

- **Found by** a model tester, with `restore_revives_undone_closing`.
- **Steps:** Back up while a call is open. Close it, and let the staff's page hear that. Cut the site's link, or let its page fall out of use, and reopen the call. Restore the backup, send another call, and open the staff's page.
- **It showed** so: The call was closed, although it was open both in the backup and before the restore. At 2a105fa it stays open.
- **Cause,** from the code: After a restore, the outbox sends home every decision that it has heard. It has heard only some, so a closing returns without the reopening that followed it.
- **Wrong guesses:** The first runs sent no call after the restore, so nothing came home. That is [another bug](bug-decisions-wait-after-restore.md).
- **Fix:** After a restore, the outbox sends no closing again, whether it was heard or made there. A closing that the hubs never confirmed still goes home.
- **Test:** `calls.TestARestoreRevivesNoClosingThatWasTakenBack`.
- **Cost:** A call that was rightly closed after the backup must be closed again, as at 2a105fa. An assignment can still return without a later one that replaced it, and its call stays in the list.
- **Since replaced** by [one rule for all decisions](../decisions-as-a-set.md).
