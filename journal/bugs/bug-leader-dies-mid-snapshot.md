# Nobody was elected while a dead leader's snapshot was awaited

- **Found by** a model tester of the hubs.
- **It showed** so: Nothing was published for 154 s.
- **Cause:** Raft reads a snapshot from the network in the loop that also answers votes, with no deadline.
- **Fix:** The gate spools it to a file first. A request that stops arriving, or stops being taken, ends after 30 s.
- **Tests:** `consensus.TestASnapshotThatStopsArrivingHoldsUpNoElection`; `peers.TestOnlyARequestThatStopsArrivingEndsAConnection`,
  `TestAWriteThatIsNotTakenEndsLongBeforeItsDeadline`.
- **Cost:** A snapshot is written twice at the follower.
- **Tried or rejected:** An idle deadline on every connection: Raft pools them, and does not repeat a pre-vote that fails on a closed one.
