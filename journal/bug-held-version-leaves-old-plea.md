# A plea that is corrected or taken back during a hold stays a live call

- **Found by** the model tester `pages6`. 62bce8a was right.
- **It showed** so: A cloudlet with a new disk waited for its mirror. A plea that was corrected meanwhile kept an open row at its old address, and one that was taken back was not marked.
- **Cause:** The held message travels without what it corrects, which is on the mirror alone, and the hub does not mend the row when it comes again with that.
- **Fix:** None yet, for lack of time.
- **Tests:** `alarm.TestAHeldWithdrawalMarksItsCallOnceTheLogIsBack`, marked as expected to fail.
- **Cost:** None.
