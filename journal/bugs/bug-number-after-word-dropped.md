# A number that replaces words in a call's cell is dropped

**Found by** a model tester, with `number_after_word_dropped`.

**Steps.** Import a call with a time, a phone, an address, and "ask neighbour" under `Daughter`. Change that cell to a phone number, and import the file again. "TBD" and then "14:45" does the same.

**How it showed.** The row was "saved before", the exit status was 0, and the call kept the old cell. A cell that was empty takes the number.

**Cause,** from reading the code. `report.isCorrected` takes two cells of different shapes for one value that a spreadsheet has rewritten, even if the earlier cell has only words.

**Fix.** A figure that replaces a cell without one is a correction. It costs nothing.

**Test:** `importer.TestANumberInPlaceOfWordsReachesItsCall`.
