# A cloudlet that returned to a site mixed up two stays

- **Found by** a model tester of the operator's tools.
- **It showed** so: A truck went from A to B and back. The revisions of its epochs at B had one row halfway between the sites. If it had a link at B, they were right, but `crest verify` failed there for good.
- **Cause:** A log named a report's site only if that was not its present one. A report with none is read at the site of the epoch's rules, which was B.
- **Fix:** A log that has ever been moved names the site of every report.
- **Tests:** `outage.TestACloudletThatReturnsToASiteLeavesEachReportWhereItWasSaved`, `store.TestEachReportKeepsTheSiteAtWhichItWasSaved`.
- **Cost:** Such a cloudlet's export has `former_site` in every line, and each of its photos and texts takes about 10 bytes more.
