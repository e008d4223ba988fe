# A restore on new machines removed the last added hub

- **Found by** a model tester, with `members/restore_drops_added_hub`.
- **It showed** so: Three restored hubs became two, without a word.
- **Cause:** Settings files call that hub `joining` for ever, and a restore drops joining hubs.
- **Fix:** A hub is dropped only if a hub's own record says that it is still joining. One that only the settings call so becomes a founder. If the restored hubs differ, the roster from a record has the higher number, and spreads before any log begins.
- **Test:** `hubs.TestARestoreOnNewMachinesKeepsTheLastAddedHub`.
- **Cost:** Restored hubs then waited for an added hub that was never installed. [A later fix](bug-restore-waits-for-hub-that-never-ran.md) replaces this one.
