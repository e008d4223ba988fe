# After an upgrade from 2664c3bb, no cloudlet looked for the pleas that the old reader had missed

- **Found by** a model tester, in [a live upgrade](../upgrade-from-2664c3bb.md).
- **It showed** so: None of the possible pleas from before the switch got a row, although some were seconds old. Nor did 5 that an old cloudlet saved while it was linked to new hubs and waited for its patch.
- **Cause:** Cloudlets read their last six hours again up to the cursor's `Earlier`. Only entries of format 6 and before set that, and 2664c3bb writes format 7. Its reader calls 56% of real pleas, against 85%. The search also knew no possible pleas.
- **Fix:** Any earlier format sets `Earlier`, so the next format needs no thought. The search takes possible pleas too.
- **Tests:** `calls.TestACloudletLooksBackOverWhatAnyEarlierReleaseHasRead`, `alarm.TestAPossiblePleaThatAnEarlierReleaseHasSavedIsListed`.
- **Cost:** Calls that are not sure dangers travel again, once for each start in the week after the upgrade. One that first went as part of a crowd's count can count twice there.
