# A shut-out hub's key can undo a recovery

- **Found by** a model's reading of [the fix for two clusters](bug-two-clusters.md), whose cost it is.
- **It shows** so: A program with a shut-out hub's key answers at that hub's address, and claims to have served the fleet. The recovered hub yields.
- **Cause:** A claim needs no proof, and no second hub's word. `crest hubs remove` of the shut-out hub ends the trust in its key.
- **Test:** `consensus.TestAShutOutHubsKeyAloneUndoesNoRecovery`, marked as open. In its control, the key claims nothing, and is dismissed. No test shows that the key can add decisions too.
- **Fix:** None was tried.
