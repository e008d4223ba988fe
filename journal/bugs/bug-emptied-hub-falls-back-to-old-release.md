# A restored hub fell back to its installed program

- **Found by** a model tester, with `upkeep/emptied_hub_falls_back_to_old_release`.
- **It showed** so: After an upgrade and a lost disk, the hub ranked no cloudlet. The status advised sending the old program to the fleet.
- **Cause:** The release lived only in the lost folder.
- **Fix:** A backup names its hub's dialect. A `crest restore` of that dialect leaves its own program in the folder, and an installed program of an earlier dialect hands over to it. The status names the cloudlets' release.
- **A failed attempt:** "Make upgrades, checks and changes of the fleet do what they say" put the dialect in the backup's manifest. A small backup has none, so the script still failed.
- **Test:** `hub.TestTheSmallestBackupNamesItsDialect` and `hubs.TestAHubThatTheFleetsReleaseRestoresRunsThatRelease`.
- **Cost:** A restore copies one program. An installed 2a105fa does not know to hand over, so install the new program there.
