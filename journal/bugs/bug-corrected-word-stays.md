# A call's row kept a later word that had been corrected

- **Found by** a model tester.
- **It showed** so: "We moved to 16 Cedar Street" stayed the call's newest word after it was corrected or taken back.
- **Cause:** The word was in two rows, and its correction went to one.
- **Fix:** A replacement is added to each row that has the word, and opens it. A word that filled a row and is taken back takes its place and contact along.
- **Tests:** `alarm.TestACallsRowDropsALaterWordThatWasReplaced`, `TestALaterWordThatIsTakenBackLeavesItsRow`.
- **Cost:** Such a correction is in two histories.
