# A carried plea was drawn at the shelter that it was sent from

- **Found by** a model tester, with `bundle_makes_shelter_the_scene`. Only the name was kept.
- **It showed** so: "My mother is trapped in her attic", pinned at its cloudlet and carried by bundle, had an exact position and no `at_cloudlet`. With an address, it had no position.
- **Cause:** A carrier counts such a pin as an ordinary one, since its own site is elsewhere. Calls used that reading.
- **Fix:** A carried call keeps the reading that its first cloudlet would give.
- **Test:** `outage.TestACarriedPleaFromAShelterIsNotTakenToBeThere`.
- **Cost:** A second reading of each carried report.

`new_disk_marks_trapped_family_safe`, from the same tester, could not be reproduced: an all-clear names the calls that it ends. `alarm.TestACloudletWithANewDiskEndsNoPleaThatItHasLost` has the tries.
