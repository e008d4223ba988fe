# A call's history showed its replaced versions like any other

- **Found by** a model tester, as a lead.
- **It showed** so: A wrong address that its sender had corrected read as a second call.
- **Cause:** Only the correction was marked, and only if it was no call itself.
- **Fix:** A message in a history has `replaced`, and the board marks it.
- **Tests:** `board.TestACallsHistoryMarksTheVersionThatWasReplaced`.
- **Cost:** One look-up for each message that is shown.
