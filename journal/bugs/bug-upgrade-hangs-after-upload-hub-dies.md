# An upgrade waited for a dead hub for ever

- **Found by** a model tester, with `upkeep/upgrade_hangs_after_upload_hub_dies`.
- **It showed** so: The only hub with the program died. The repeated command sent nothing.
- **Cause:** It took an upgrade that was staging as proof that the hubs had the program.
- **Fix:** It sends the program again unless a hub in reach has it. A command that is watching ends after a minute without such a hub, and says so.
- **Wrong guesses:** A first test deleted the program under a running hub, which then never called itself lacking. That was not traced. A hub that is checking a program as it vanishes refuses the release, which would fit.
- **Tests:** `hubs.TestARepeatedUpgradeGoesOnWithoutTheOnlyHubThatHadItsProgram`, on real processes, and `upgrader.TestARepeatedUpgradeSendsItsProgramOnlyIfNoHubInReachHasIt`. The minute has no test.
- **Cost:** None.
