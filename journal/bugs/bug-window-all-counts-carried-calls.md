# Carried calls voted again with --window all

- **Found by** a model, which left a marked test for it.
- **It showed** in the next operation's rankings.
- **Cause:** Only the window's start hid the reports that a share keeps for their calls.
- **Fix:** The log marks them, and neither the votes nor an audit take them.
- **Test:** `votes.TestACarriedCallVotesInNoLaterOperation`.
