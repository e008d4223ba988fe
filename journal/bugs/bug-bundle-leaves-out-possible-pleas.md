# A bundle left out possible pleas that had faded

- **Found by** a model tester. 24 of 40 "There is smoke in the hallway" never got a row, and the load said that they were "saved before".
- **Cause:** To spare the carrier's link, a load leaves out plain reports of trouble that have counted and faded. It took a possible plea for one, though the hubs may have only its stub. The same dropped an address that belonged to a call at another cloudlet.
- **Fix:** A report that may be a plea, or has an address or a contact, always goes.
- **Test:** `transfer.TestABundleLeavesOutOnlyTheFadedReportsThatNoCallCanNeed`. The tester's script gives 0 of 40.
- **Cost:** Faded reports with a street address now cross the carrier's link too.
