# Another household's row was "saved before"

- **Found by** a model tester.
- **It showed** so: two teams' files had rows that differed only in Name and Apt, and the second call never came.
- **Cause:** The derived id covered only the columns that were read, and Street, Apt and City were not.
- **Fix:** Those are parts of the place. The id also covers names, and in a row with no sender that is ticked as a danger or has no text, every ignored cell that a spreadsheet leaves alone and that is not the responders' own. These columns are read apart from the fields, so the header is found as before, and earlier releases' ids are the same.
- **Tests:** `importer.TestAnAddressInPartsIsPutTogether`, `TestRowsThatDifferOnlyInAPersonOrAClockHaveTheirOwnIDs`, `TestARowWithNoSenderIsToldApartByAnyLastingCell`.
- **Cost:** Such a row counts again if a column of other words is added to its file. Every ignored cell is now decoded. A row that an earlier release saved is still known only by what that release read.
