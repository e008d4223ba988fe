# A call that was corrected to no danger was not marked

Found by the model tester `calls2`.

- **How it showed:** Taking off the tick, correcting to "We have been rescued", or saying so from a shelter marked no row.
- **Cause:** The first two stayed plain additions, and the new pin counted as another household's.
- **Fix:** All three mark the row. "The car was empty, nobody is trapped" still does not. Reading each clause alone was rejected: "We were rescued, but not the child" would mark it.
- **Test:** `alarm.TestWhatFindsACallerIsOnARow`; open: `TestACallThatIsCorrectedToAMistakeIsMarked`.
- **Cost:** None.
