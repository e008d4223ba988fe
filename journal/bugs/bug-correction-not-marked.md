# A call that was corrected to no danger was not marked

Found by a model tester of the calls.

- **How it showed:** Taking off the tick, correcting to "We have been rescued", or saying so from a shelter marked no row.
- **Cause:** The first two stayed plain additions, and the new pin counted as another household's.
- **Fix:** All three mark the row. So does a correction whose last clause denies the trouble for everyone, if no earlier one tells of trouble: "The car was empty, nobody is trapped". Taking any clause was rejected: "We were rescued, but not the child" would mark it.
  "The car was empty" alone is not plain, nor is "I looked again; the seat was empty, I was wrong" to the reader, and a false all-clear is the worse error. It opens the row, and is shown as replacing the call, where it was shown as an addition.
- **Test:** `alarm.TestWhatFindsACallerIsOnARow`, `TestACallThatIsCorrectedToAMistakeIsMarked`.
- **Cost:** None.
