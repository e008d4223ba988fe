# A corrected remark took over a call that had been added to

- **Found by** a model tester of the calls.
- **It showed** so: After "Sorry, it is 14 Elm Street" or a photo that placed a call, the correction of any later remark from that device replaced the row's address or its plea, or marked it all clear.
- **Cause:** A later word that corrected the call left the row with no standing call, and such a row takes any correction as its own.
- **Fix:** That word now stands for the call, until it is replaced in turn.
- **Tests:** `alarm.TestACorrectedRemarkNeverTakesOverACallThatWasAddedTo`, `TestACallThatWasAddedToCanStillBeTakenBack`.
- **Cost:** One entry in the index for each such word.
