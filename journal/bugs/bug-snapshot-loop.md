# One late reply had a hub sent the snapshot for ever

- **Found by** a model tester of the hubs.
- **It showed** so: A returning hub never caught up, and with another down nothing was published. SIGTERM then did not end the leader (found by the model tester
  `core`).
- **Cause:** In hashicorp/raft 1.7.3, `appendEntries` compares a request's predecessor with the snapshot only while no entry follows that. Otherwise it looks in
  the log, which lacks it. A commit's future has no deadline, and Raft was shut down only after the leader's work had returned.
- **Fix:** The gate drops the predecessor of a request if it equals the snapshot's end in index and term; Raft then checks none. A leader walks back one index
  at a time, so it always reaches that one. A stopping hub closes its connections after 2 s, which ends every wait, and a decision waits for at most 20 s.
  `/readyz` fails while a ranking is overdue.
- **Tests:** `consensus.TestTheFirstEntriesAfterASnapshotMayComeTwice`, `TestAConnectedMajorityPublishesAfterAnyFault`;
  `hub.TestAHubWhoseRankingIsOverdueIsNotReady`. The stop is shown only by the tester's script.
- **Cost:** None.
- **Tried or rejected:** A deadline on a leader's own commits: a new term makes the follower refuse the snapshot that is on its way, so a large one would never
  arrive.
