# A row whose 0010 a spreadsheet had turned into 10 was saved again

- **Found by** a model tester.
- **It showed** so: The copy counted a second time.
- **Cause:** 10 may be 0010, 10.00 or an hour, so it gives no clock, and the row got another id.
- **Fix:** The cloudlets are also asked for the row under each clock that a spreadsheet makes the same number of. No id changes.
- **Tests:** `importer.TestAClockThatASpreadsheetMadeANumberIsNotSavedAgain`, in both orders.
- **Cost:** Up to two more questions for such a row.
