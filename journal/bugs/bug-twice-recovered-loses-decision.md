# The decisions of a second recovered hub never come home

- **Found by** a model tester, with `twice_recovered_loses_decision`.
- **Steps:** Stop three hubs. Recover h0, let it rank the fleet, and stop it. Recover h1, assign a call there, and start h0.
- **It showed** so: Both lead, and h0 never gets the owner. Each lists `second-cluster`, but `crest status` exits 0. Its advice, to turn one side off, does not say that this loses decisions. Before "Let no shut-out key undo a recovery, and bring home a removed hub's decisions", h0 stopped serving instead.
- **Cause:** Neither hub may dismiss the other, and only a dismissed hub offers its ledger.
- **Test:** `hubs.TestTheDecisionsOfASecondRecoveredHubComeHome`.
- **Since then** `crest status` exits with 1, and the manual says to make those decisions again.
- **Why the hubs cannot settle it:** To each, the other is bit for bit a stolen hub that a thief has recovered, which must get no ledger and stop nobody.
- **Fix:** The operator chooses, with `crest hubs remove` for the last hub of one side. That hub then gives way as a shut-out hub does, and the other submits its decisions again. The status names the command. The test used to expect this without an operator. It now checks that nothing crosses before the command, and that the ruling stands after it.
