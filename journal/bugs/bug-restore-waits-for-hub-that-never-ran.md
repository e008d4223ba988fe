# Restored hubs waited for a hub that never ran

- **Found by** a model tester, with `restore_waits_for_hub_that_never_ran`. 2a105fa does not show it.
- **It showed** so: A fourth hub was added and never installed. The three others were restored on new machines, and answered 503, to `crest hubs remove` too.
- **Cause:** [An earlier fix](bug-restore-drops-added-hub.md) made a voter of each hub that only the settings call joining, and restored hubs wait for every voter.
- **Fix:** A restore leaves a joining hub joining. The voters begin without it, and it gets its vote once it runs. A backup also holds the roster, which `takeStanding` weighs with the settings, the witness and the folder. So old settings restore no removed hub.
- **Tests:** `hubs.TestRestoredHubsDoWithoutOneThatNeverRan`, `TestAHubThatJoinedAfterTheBackupMayBeRestoredLast`, `TestABackupKnowsTheHubsBetterThanOldSettings`; the property test `hub.TestAHubGoesByTheNewestRosterThatIsLeft`.
- **Cost:** About 250 bytes a hub in a backup. If the silent joining hubs outnumber the voters, the voters still wait: those hubs may have joined after the backup, and be a majority elsewhere. `crest hubs recover` ends that wait.
- **A wrong guess:** That the roster in the backup would be enough. A backup may be older than the addition.
