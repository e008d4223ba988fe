# The documented restore did nothing, or left hubs that could not start

- **Found by** a model tester of the operator's tools.
- **It showed** so: With the original of an installed file it said "Restored" beside that file. Under sudo it left files that the hub could not open.
- **Cause:** A hub's state lies beside its settings, and the restore made whatever was absent, as its caller.
- **Fix:** A file that no hub has run from is refused if the same hub is installed, or its port is in use; otherwise the output says that the folder was empty.
  Under root the restore becomes the hub's user. Each hub's copy of the backup is staged before anything is moved. A leader without the file hands over to a hub
  that has it, where it began empty.
- **Tests:** `TestDeployments`, "a restore goes where the hub will read it"; `TestARestoreBesideAnInstalledHubIsRefused`;
  `hub.TestARestoreThatOneHubCannotTakeChangesNone`; `consensus.TestABackupIsLoadedWhicheverHubIsElected`.
- **Cost:** The trial load needs room in the hub's folder. A stopped hub that runs from some third path cannot be told from a replaced machine.
