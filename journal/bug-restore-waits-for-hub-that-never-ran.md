# Restored hubs wait for a hub that never ran

- **Found by** a model tester, with `t-fix3/restore_waits_for_hub_that_never_ran`. 2a105fa does not show it.
- **It showed** so: A fourth hub was added and never installed. The three others were restored on new machines. They answered 503 for the 90 s of the run, to `crest hubs remove` too.
- **Cause:** It is the cost of [keeping the last added hub](bug-restore-drops-added-hub.md). `refound` makes a voter of each hub that only the settings call joining, and restored hubs wait for every voter.
- **Fix:** None yet, and none tried. A roster in the backup would settle it. Meanwhile, start the added hub, which needs no restore.
- **Test:** `hub.TestARestoreOnANewMachineGivesNoVoteToAHubThatNeverRan`, marked `restore-waits-for-hub-that-never-ran`.
