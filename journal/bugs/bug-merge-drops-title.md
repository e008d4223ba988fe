# A merge dropped the only title that was given

- **Found by** a model, as a lead.
- **It showed** so: An event was renamed, and then merged into a heavier one that never was. The title was gone, and its ruling was listed as in force.
- **Cause:** A part's title covered the whole only if it came after the merge.
- **Fix:** It also does if the whole has none of its own.
- **Test:** `TestAMergeKeepsTheOnlyTitleThatWasGiven` in `test/events`.
- **Cost:** None.
