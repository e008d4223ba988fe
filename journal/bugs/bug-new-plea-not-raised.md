# A new plea did not open its row, and Close passed over it

- **Found by** model testers of the calls and the board.
- **It showed** so: "Please come back" left a row closed. A close with an old `seen` succeeded over a new call.
- **Cause:** Only a newcomer, or a first address or contact in some forms, raised a row.
- **Fix:** Every message raises its row, but for a crowd's repeats. A decision also conflicts with a close or a reopening that its author has not seen.
- **Tests:** `calls.TestADecisionConflictsWithWhatItsAuthorHasNotSeen`, `alarm.TestWhichRowAMessageReaches`.
- **Cost:** Thanks reopen a closed row.
