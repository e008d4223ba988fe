# A witness in a folder that did not exist was no witness

- **Found by** a model tester of the operator's tools.
- **It showed** so: With the manual's example path and no systemd to make its folder, a rollback passed as complete, and `crest status` said that all was well.
- **Cause:** The cloudlet made no folder for it, and only logged that it could not open it.
- **Fix:** It makes the folder. A witness that still cannot be written is a fault in the status. The cloudlet goes on taking reports.
- **Tests:** `store.TestAWitnessGetsItsFolderOrIsKnownToBeMissing`.
- **Cost:** None.
