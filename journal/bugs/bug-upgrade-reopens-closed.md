# The upgrade opened closed calls

Found by a model tester of the calls.

- **How it showed:** Rows that a commander had closed were open again, though nobody had written since.
- **Cause:** The new rules send old later words, and each opened its row.
- **Fix:** A later word from before a decision of format 4 is only filed, unless it gives a place or contact that the row lacks.
- **Test:** `alarm.TestAnUpgradeOpensARowOnlyForWhatFindsItsCaller`.
- **Cost:** One more number for each row in the index.
