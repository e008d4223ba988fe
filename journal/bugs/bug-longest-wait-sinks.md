# The longest wait sank, and a second commander's note was dropped

- **Found by** model testers of the calls and the board.
- **It showed** so: A new message, or an acknowledgement and its undo, moved the oldest call to the end. A second acknowledgement got 200 and left no trace.
- **Cause:** Each raise and each decision gave a new turn. A decision that changed no state was skipped.
- **Fix:** Only a message to a row that is not open gives a new turn. Every decision is recorded.
- **Tests:** `calls.TestAnOpenRowKeepsItsPlaceInTheWait`, `TestADecisionConflictsWithWhatItsAuthorHasNotSeen`.
- **Cost:** Closed rows are listed by when they were raised, and not by when they were closed.
