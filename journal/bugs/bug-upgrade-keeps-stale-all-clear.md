# An open row keeps the marks that 62bce8a gave it

- **Found by** a model tester of the calls.
- **It showed** so: A row stayed all clear over a later word that 62bce8a had dropped. A second correction of an old call got a row of its own.
- **Cause:** Those words lie behind the cursor, and old entries are replayed by the old rules.
- **Fix:** Of the old marks only a withdrawal's is kept. The cursor says how far the old release had read, and the cloudlet sends the calls and later words of the six hours before that again. The hub files those that it lacks, and marks or unmarks a row by those that it has. Old corrections lead to their successors, as new ones do.
- **Tests:** `alarm.TestAnUpgradeReadsTheLastHoursWordsAgain`, `TestWordsThatAreReadAgainLeaveAClosedRowClosed`, `TestACallOfFormat4IsCorrectedTwice`.
- **Cost:** Those messages' bytes, on each new link until the cursor has passed them. An older all-clear, or a crowd's, stays in the history and marks nothing. A word that was dropped more than six hours before stays in the log alone.
- **Tried:** Leaving the calls out, since the hubs have repeats only as counts. A model tester of the operator's tools showed that this lost each plea that the old release had not read as one, and marked its row.
  Now the hub passes over only a call that a later one of its sender or scene may have stood for, and opens a row whose word after a close is now a plea. Those two cases have their own tests in `alarm/reread_test.go`.
  It also showed that with a large ledger nothing was read again, since the index of recent calls gave out the old cursors as they were: `calls.TestACloudletIsAskedToReadAgainWhileTheIndexIsDerived`.
  And a word from before a decision left the mark on: `alarm.TestADroppedWordTakesAMarkOffUnderALaterDecision`.
