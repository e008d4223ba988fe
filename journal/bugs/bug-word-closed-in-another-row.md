# A call stayed closed over a word that its closer never saw

- **Found by** the torture, with seed 54007, and by `torture.TestNodesThatWorkApart`, which gave the same complaint.
- **It showed** so: A phone called at p000, and then wrote and called again at p007. The staff of both closed what they had. At the hubs the word joined the first call's row, which stayed closed.
- **Cause,** from the hub's index: The word kept the state that p007's closing of another household had given it, although the row rightly left that decision out.
- **Fix:** A decision that a row leaves out sets no state there.
- **Test:** `calls.TestAWordThatWasClosedInAnotherHouseholdsRowReopensItsOwn`.
