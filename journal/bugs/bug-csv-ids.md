# Ids in CSV were not protected from spreadsheets

- **Found by** a model tester of the clients.
- **It showed** so: A missing cloudlet `3-1` would become a date, and `crest rank --calls` wrote `=1+1` as it was.
- **Cause:** Only people's words were protected.
- **Fix:** Cloudlets' ids get the apostrophe. A report's id gets it only if it would run, since programs join on ids.
- **Tests:** `api.TestAMissingCloudletsIDStaysTextInCSV`, `central.TestASendersIDIsNoFormulaInCSV`.
- **Cost:** A program must strip the apostrophe from a cloudlet's id that is all figures.
