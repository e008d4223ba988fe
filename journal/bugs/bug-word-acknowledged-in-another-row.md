# A call was acknowledged, though nobody had decided so

- **Found by** `torture.TestDistrictsAtNodesThatWorkApart`.
- **It showed** so: A phone called at p001, and wrote and called again at p003. The hubs closed the first call, and a cut-off hub acknowledged the second. The word ended in the first call's row, which was then acknowledged, and not open.
- **Cause:** The word kept the state of the row that it had left. This is from the run's record and the test below; the hub's index was not kept.
- **Fix:** That of [the word that stayed closed](bug-word-closed-in-another-row.md).
- **Test:** `calls.TestAWordThatWasAcknowledgedInAnotherHouseholdsRowReopensItsOwn`. Without the fix, both of its rows are acknowledged, as in the run.
