# Sheets and cells of a workbook were left out

- **Found by** model testers of the connectors and the clients.
- **It showed** so: A day with fewer columns, the lower rows of merged cells, formulas without a value and a remark beside the table were not saved.
- **Cause:** A sheet had to have three quarters of the best one's fields, and only stored values under the header were read.
- **Fix:** Sheets that share most fields are read, and another that may hold rows needs `--sheet`. Merged cells are filled down, formulas are worked out, and a sentence under no name is a note.
- **Tests:** `importer.TestEveryRowIsReadAsItWasMeant`, `importer.TestAFileThatCanBeReadInTwoWaysIsRefusedUntilAFlagSettlesIt`.
- **Cost:** A workbook with merged cells or such formulas is parsed whole, in more memory.
