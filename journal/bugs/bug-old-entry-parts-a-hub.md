# After an upgrade, one hub that replayed the old log stopped all rankings

- **Found by** a model tester. Here the hub set its folder aside 77 times in 45 s, and nothing was ranked meanwhile.
- **Cause:** 21001be6 takes a second `accept-loss` for a repeat, where 2664c3bb recorded it. The hub so differed from the others, gave way, made the leader begin again, and replayed the same log.
- **Fix of the entry:** Each command now names its dialect. One without is decided as the release that wrote the last step decided it.
- **Fix of the loop:** A hub that is told of a parting takes a snapshot, and drops its log's first entry. So the other catches up from that snapshot, and replays nothing. Dropping the whole log would have sent healthy far hubs a snapshot too.
- **Wrong first try:** Going by the last step alone. `TestReplicasAgree` gives its replica today's commands beside old steps, and rightly failed.
- **Tests:** `ledger.TestAnAcceptanceThatCameAgainUnderFormat6KeepsItsVerdict`, `consensus.TestAHubThatHasPartedTakesASnapshotAndReplaysNothing`.
- **Left:** Any other difference of verdict still costs one announced `restore`. An acceptance that 21001be6 took between its upgrade and its first step is such a one. No test yet replays each release's own log with every kind of command.
