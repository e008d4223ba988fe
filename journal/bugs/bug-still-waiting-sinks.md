# An acknowledged call that pleaded again sank in the wait

Found by a model tester of the calls.

- **How it showed:** It was last in `order=oldest`.
- **Cause:** Any row that was not open got a new turn.
- **Fix:** Only a new or closed row does.
- **Test:** `alarm.TestAnAcknowledgedRowThatPleadsAgainKeepsItsPlaceInTheWait`.
- **Cost:** Such a row is not at the top of the newest-first list.
