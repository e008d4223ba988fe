# A returning cloudlet ran a cancelled release

- **Found by** a model tester, with `upkeep/away_cloudlet_runs_cancelled_release`.
- **It showed** so: It had staged that release, and was out of touch during the next upgrade.
- **Cause:** A cloudlet that met a hub of another dialect guessed that the hubs ran what it had staged.
- **Fix:** The guess is deleted. Only a hub's order makes a release due.
- **Test:** `hubs.TestAReturningCloudletDoesNotTryACancelledRelease`.
- **Cost:** A cloudlet switches a few round trips, and up to a second, later.
