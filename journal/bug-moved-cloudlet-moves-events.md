# A cloudlet's new site moved its old events by 80 km

- **Found by** the model tester `operator`.
- **It showed** so: Reports of a fire "here" followed the truck.
- **Cause:** The whole window was read by the newest site.
- **Fix:** The rules keep each former site with the last seq that the hubs had counted there, and those reports are read from it. An accepted loss drops them, since seqs may then repeat.
- **Tests**, in `test/events`: `TestAMovedCloudletLeavesItsEventsWhereTheyWere`, `ledger.TestAMovedCloudletsReportsKeepTheirSiteUntilItsLogIsGivenUp`.
- **Cost:** The rules gain `former_sites`. Correcting a mistyped site does not move the reports that were counted before. Reports from the old site that no hub had counted take the new one.
