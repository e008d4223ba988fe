# A moved cloudlet took earlier reports along, and put calls at its first site

- **Found by** model testers of the operator's tools, in five ways.
- **It showed** so: After `crest enrol --replace --lat --lon`, reports of "right here" moved 80 km if no ranking had counted them, after a restore, and after `accept-loss`. After a restart, a new call could be put at the first site. An export put "here" there too, and nowhere for a cloudlet that was enrolled later.
- **Cause:** The hubs kept each former site with the last seq that they had counted, which is not where the move fell, and which a restore or a loss made void. The cloudlet knew only the first fleet file until a hub asked it something.
- **Fix:** The cloudlet's settings have its `site`, and its log notes the seq at which that changed. Earlier reports carry `former_site` when they are read or exported. The hubs' list of former sites is gone. A cloudlet with older settings keeps the site that a hub first gives it, or else takes the enrolment's `moved_from`; a model tester of the disks found that need. It also found that a moved cloudlet's events lost their photos and texts, so the ledger notes the site with each, and that its calls without a position left their area's list, so those are now in every area's.
- **Tests:** `outage.TestAMovedCloudletsReportsStayWhereTheyWereSaved`, `TestACallAtAMovedCloudletHasItsSiteBeforeAnyHubIsHeard`; `store.TestEachReportKeepsTheSiteAtWhichItWasSaved`, `TestALogWithoutASiteTakesAHubsOrTheEnrolments`. They replace three tests of the hubs' list.
- **Cost:** About 50 bytes in the state that each commit writes, and 30 for each photo or text in the ledger. Correcting a mistyped site does not move the reports that were saved before.
