# A bundle goes to a cloudlet that cannot carry it

- **Found by** a model tester, with `bundle_goes_to_unfit_carrier`.
- **Steps:** Of three cloudlets, give p1 the largest budget, and empty its folder so that it is `data-lost`. Cut p0 off, save 20 reports there, and load its bundle at the hub.
- **It showed** so: The load exited with 0, and no ranking counted the reports, though p2 was sound and linked. With a full disk at p1 instead, both loads failed.
- **Cause,** from the code: `hub.chooseCarrier` goes by links and budgets, and not by whether a cloudlet is counted or has room.
- **Fix:** The hub prefers cloudlets that the latest ranking counts, and tries the next if one refuses.
- **Test:** `hub.TestABundleGoesToACloudletThatRankingsCountAndHasOthersToFallBackOn`.
