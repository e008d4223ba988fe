# Across the upgrade, another household's row passed as saved before

- **Found by** a model tester of imports.
- **It showed** so: 62bce8a had imported a row without its Name and Street. After the upgrade, another file's row with the same day and words, but another name and street, was "saved before".
- **Cause:** The saved report has nothing that tells the two apart, and importing the first file again must add nothing. The cloudlet holds the same bytes in both cases, so only the user can say which it is.
- **Fix:** Such a row is not sent, and the import exits with 1 and names `--twins saved` and `--twins new`. The file's other rows are sent.
- **Tests:** `importer.TestAnotherHouseholdsRowIsNotTakenForAnOldOne`.
- **Cost:** An old file of such rows needs `--twins saved` each time. One flag holds for all of a file's rows.
