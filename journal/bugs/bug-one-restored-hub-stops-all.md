# One restored hub deposed every leader

- **Found by** a model tester, with `members/one_restored_hub_stops_all`.
- **It showed** so: One hub of three was restored alone, against the manual. No ranking got through while it ran.
- **Cause:** The restore gave it a term that the others never learnt.
- **Fix:** `crest restore` asks the other hubs first, and refuses if one leads.
- **Test:** `hubs.TestAHubOnANewMachineNeedsNeitherABackupNorAHubThatNeverRan`.
- **Cost:** A restore takes up to 5 s longer if a hub does not answer.
- **Later:** [A hub that is restored alone while the others are down](bug-hub-restored-in-outage-stops-all.md).
