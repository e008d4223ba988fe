# A restore from an earlier operation gave the running one's events new IDs

- **Found by** CI, once, in `TestFromADrillToAStorm`: "after the restore, E-3 is E-6". A model tester then showed it in 7 of 8 restores with 200 calls in the backup, and in none of 20 without calls.
- **Cause:** A race. The restored ledger has the drill's last ranking, and is not withheld once the new incarnation has begun. `keepTrace` wrote that ledger's trace over the storm's. The leader reads the trace only after it has waited for the index of calls, so more calls made it lose more often.
- **Wrong guess:** That the trace had lagged on a busy disk. The storm's events had been ranked for several epochs, so it cannot have. But that hole was real too: a hub that is killed just after a ranking leaves an older trace.
- **Fix:** One function, `saveTrace`, writes the trace, and never for a ledger of an ended operation. `crest restore` calls it for the ledger that it is about to set aside, if that can still be read.
- **Tests:** `recovery.TestALedgerOfAnEndedOperationLeavesTheRunningOnesTrace`, `TestARestoreKeepsTheEventsOfARankingThatLeftNoTraceYet`. The outage test is unchanged. The tester's script gives 0 of 4.
- **Still open:** If every hub's folder is destroyed between a ranking and its trace, events that were new in that ranking get other IDs. No ID is reused.
