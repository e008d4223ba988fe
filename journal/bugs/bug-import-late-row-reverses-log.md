# One late row reversed a log

- **Found by** a model tester of imports.
- **It showed** so: Three trapped callers were marked all clear, since the last row bore yesterday's date. A plea with an empty clock did the same.
- **Cause:** One fall and no rise made the file "newest first". A date without a clock sorted as midnight.
- **Fix:** A file with rows of one time is reversed only on a lead of three falls, or if its ids fall too. Without such a lead either way, an all-clear precedes the rows that may have its time. A row without a clock stays behind that day's rows above it.
- **Tests:** `importer.TestASendersLastWordSurvivesLateRowsAndMissingClocks`, `TestTwoLateRowsNeverPutAPleaBeforeAnOlderAllClear` (property).
- **Cost:** In such a file, a true all-clear of the same day or minute leaves its call open, with a note. Three late rows still reversed a log, so [a refusal](bug-import-direction.md) took the place of moving the all-clear.
