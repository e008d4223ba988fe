# Across the upgrade, another household's row can pass as saved before

- **Found by** the model tester `import6`.
- **It showed** so: 62bce8a had imported a row without its Name and Street. After the upgrade, another file's row with the same day and words, but another name and street, was "saved before".
- **Cause:** The saved report has nothing that tells the two apart, and importing the first file again must add nothing.
- **Fix:** None. The importer says that an earlier release saved the row without some of its cells. Saving every such row again would double each old file's calls.
- **Tests:** `importer.TestAnotherHouseholdsRowIsNotTakenForAnOldOne`, marked as expected to fail.
- **Cost:** None.
