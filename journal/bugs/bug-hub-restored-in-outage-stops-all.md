# A hub that was restored during an outage stopped the others

- **Found by** a model tester, with `hub_restored_in_outage_stops_all`.
- **It showed** so: All three hubs were down, and one was restored alone on a new machine. Once it started, no ranking or call got through.
- **Cause:** The restored hub had the Unix time as its term, so each leader stood down. Its gate answered elections with an error, so nobody learnt that term.
- **Fix:** A restored hub that hears of an older log stays out of Raft. If the others are restored too, all begin together. If they elect a leader, it gives up its term and its guessed IDs, sets the backup aside, and catches up. The gate also tells a candidate of a later term.
- **Tests:** `hubs.TestAHubThatAloneWasRestoredCatchesUpWithTheOthers`, `consensus.TestAHubThatDeposesLeadersTellsThemItsTerm`.
- **Cost:** None.
- **Rejected:** Telling the term, and no more. The restored hub would still owe the facts that it had guessed, and answer nothing.
