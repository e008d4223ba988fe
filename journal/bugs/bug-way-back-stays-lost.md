# A cloudlet stayed data-lost after its stand-in's reports were imported

- **Found by** a model tester.
- **It showed** so: the import exited with 0, and had saved one row as `ID~HASH` or under `REPORTER~HASH`.
- **Cause:** The store looked only for the reporter and id in its roll.
- **Fix:** It also knows a report by those without the import's hash. It reads the log from where that ended when the loss was found.
- **Tests:** `store.TestALogIsLackingUntilTheReportsOfItsStandInAreImported` ("renamed").
- **Cost:** While it is data-lost, a cloudlet reads back each new report once per start. An id of over 487 bytes is cut short by the import, and stays owed.
