# The last hub was never fresh again after a removal

- **Found by** a model tester, with `leader_stale_after_removal`.
- **It showed** so: The leader of two hubs was removed, and died as the other took over. That hub published, but said that it was in a minority.
- **Cause:** Raft fixes the quorum of `VerifyLeader` when it is asked. The removed hub never answered, and the wait had no end.
- **Fix:** The leader asks again each second.
- **Tests:** `consensus.TestALeaderIsConfirmedThoughTheHubThatItAskedIsRemoved`.
- **Cost:** None.
