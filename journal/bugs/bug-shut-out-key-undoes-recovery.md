# A shut-out hub's key could undo a recovery

- **Found by** a model's reading of [the fix for two clusters](bug-two-clusters.md), whose cost it was.
- **It showed** so: A program with a shut-out hub's key claimed to have served the fleet, and the recovered hub yielded. The key could also dismiss that hub outright, as an unchanged crest did after a second `crest hubs recover`. And a token in its ledger came to open the recovered hubs.
- **Cause:** A claim needed no proof, and no second hub's word.
- **Fix:** A shut-out key dismisses nobody. A claim counts only if half of the old hubs make it, and at least two. No claim counts once the recovered side's own ranking has counted most of the fleet. A new token in a dismissed ledger is listed as dropped.
- **Tests:** `consensus.TestAShutOutHubsKeyAloneUndoesNoRecovery` and `TestARecoveryIsUndoneOnlyByMostHubsAndOnlyUntilItIsFinal`; `hubs.TestAShutOutHubThatIsRecoveredTooStopsNoOther` and `TestTheDecisionsOfDismissedHubsComeBack`.
- **Rejected: dismiss a hub whose claim nobody bears out.** As a cut ends, the true cluster's hubs answer one by one.
- **Cost:** Two hubs that were each recovered both go on, and list `second-cluster`. So does a recovered hub that has the fleet, if the others have removed it, or one that reaches a single hub of a working cluster. If the old hubs served for a day and then lost the fleet to the recovered hub, that day's rankings stay in their folders.
- **What no fix can remove:** A stolen hub that runs at its old address is, bit for bit, a lost hub that has returned with the only copy of a confirmed decision. So its rulings, revocations and decisions on calls are taken, until `crest hubs remove` tells the two apart. Likewise a thief with most hubs' keys is the old cluster, until the fleet has moved.
