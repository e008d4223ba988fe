# A second plea in the same words was "saved before"

- **Found by** a model tester, with `later_plea_saved_before`.
- **It showed** so: a phone pleaded again the next day. The time stood under `Recorded Date`, and the closed call stayed closed.
- **Cause:** Unknown cells that a spreadsheet may rewrite told no rows apart, and times are among those.
- **Fix:** In a call without a time, such a cell is marked by what outlasts a spreadsheet: its hour, its minute, and its day and month in either order. Taking the column for the row's time would have let a birthday order the all-clears. The property test then found that an ISO time, which is not shown, became a new note once a spreadsheet had rewritten it. It no longer does.
- **Test:** `importer.TestAPleaAtAnotherTimeIsNewWhateverTheTimesColumnIsCalled`, which fails without the fix.
- **Cost:** An export in another time zone sends such calls again. So does an unknown column that holds the time of the export.
