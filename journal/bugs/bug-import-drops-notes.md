# A Comments column and phones with a remark were dropped

- **Found by** a model tester of the connectors.
- **It showed** so: Comments was listed as used, and "two children are trapped" was saved nowhere. Neither was "504-555-0102, ask for Joe".
- **Cause:** Each field took its best column, and nothing accounted for the others.
- **Fix:** A cell carries its rivals. `reportfile.choose` joins texts, notes, phones and contacts, and lists each filled cell that it did not take.
- **Tests:** `importer.TestEveryRowIsReadAsItWasMeant`, `importer.TestEveryFilledCellIsSavedOrNamedAndASecondImportAddsNothing`.
- **Cost:** Such rows read differently than in 62bce8a, so its reading is kept to know them again. Sending the fuller row as a correction was dropped: an old "we are safe" would have become the newest word.
