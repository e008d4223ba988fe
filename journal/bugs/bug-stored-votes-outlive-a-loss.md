# A revision counted the stored votes of a log that had been given up

- **Found by** the simulator, with seed 101019 at e36c43cb.
- **It showed so:** A cloudlet was rolled back from 57 reports to 47, and its loss was accepted. It was away when another cloudlet's return brought a revision of the epoch with the lost reports. `crest verify` said that this revision differed, and stopped. A later ranking told of two moves that no report had made.
- **Cause:** A revision may take an absent producer's votes from the hub's store, if its log is still the same. A log that is rolled back keeps its identity, and had passed the old cut again. What it shared with the old one had counted, so no gap was left to show the change either.
  The scores were those of reports that had really been saved, as in the revision before. But the step named seqs 48 to 57, which were other reports by then. `verify` read those, and the cloudlet's book gave them the lost reports' events.
- **Wrong guess:** that the hub had kept the old answers in memory. An acceptance clears them.
- **Fix:** Stored votes are not used if a loss of that cloudlet's has been accepted since their step.
- **Not chosen:** Having `verify` skip such a step would have left the false moves. Using the votes up to the seq that both logs share is wrong after two losses, since the mark knows only the last fork.
- **Test:** `rounds.TestStoredVotesServeOnlyRankingsSinceAnAcceptedLoss`, and `ledger.TestALossIsOnlySinceItsCloudletsEarlierSteps`. With only this fix, the seed keeps every promise.
- **Cost:** Such a revision waits for the cloudlet, as if no votes had been stored. It lacks the cloudlet if its log has another cut there, as it always did when that was linked.
- **Not covered:** `verify` still stops at such a revision that was published before the fix.
