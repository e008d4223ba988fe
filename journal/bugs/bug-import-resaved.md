# A file counted twice after a spreadsheet saved it, or after the import's own advice

- **Found by** model testers of the connectors and the clients.
- **It showed** so: Lost seconds, zeros or `+`, and the flags `--zone` and `--column photos=`, doubled every row.
- **Cause:** A row was known by how it was read, and any difference made a new report.
- **Fix:** A derived id is made of the row's gist, which neither changes. For a row with its own id, the cloudlet says whether a conflict is only a copy. A file with rounded ids or phones is refused.
- **Tests:** `importer.TestASpreadsheetsCopyAddsNothing`, `importer.TestFollowingTheAdviceSavesNoRowTwice`, `importer.TestDerivedIDsStayAsTheyAre`.
- **Cost:** Equal rows without an id in one minute count once across files. The ids that 62bce8a derived hash the lost seconds, so its rows are found by a key of their content, each for one row of the file (`TestACopyOfAFileThatTheSecondReleaseImportedAddsNothing`, `TestEachFormerRowStandsForOneRowOfACopy`).
