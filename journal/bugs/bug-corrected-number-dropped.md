# A corrected phone number or code did not reach its call

- **Found by** a model tester, with `corrected_number_dropped`.
- **It showed** so: staff mended a second phone, a lockbox code and a time in the sheet. The import said "saved before".
- **Cause:** The import blanked every cell that a spreadsheet may rewrite before it asked whether the notes were new.
- **Fix:** The cloudlet, which has the old cell, compares the two. Rewriting changes a cell's shape, so the same shape with other figures is a correction.
- **Test:** `importer.TestACorrectedNumberIsSentAndARewrittenOneIsNot`, which fails without the fix.
- **Cost:** A number that is corrected and also written in another shape still passes for the old one.
- **The first version** took a program's `EditDate` for a note, and reopened closed calls at each export. Another model tester found that, with `fresh_export_reopens_calls`. A date with a clock that replaces another is now no note.
