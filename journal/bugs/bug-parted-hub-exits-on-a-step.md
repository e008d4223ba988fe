# A hub that had parted exited, again and again, instead of giving way

- **Found by** `hubs.TestDecisionsThatOnlyOneHubStillHasComeBack`, once on a starved machine.
- **It showed** so: The old leader returned to hubs that had gone on from an image. It exited three times with "a step that does not follow from its last", and told the operator to empty its folder, which held the only copy of three decisions. Each try made the others begin a new incarnation.
- **Cause:** Two things raced. Raft took the new leader's entries, and a step that is stored as differences did not fit the parted ledger, which ends a hub. Giving way takes a poll and a call to the others first.
- **Fix:** That failure stops the applying as before, but ends the hub only once no other hub contradicts its lineage, or after 20 s.
- **Test:** `consensus.TestAStepThatDoesNotFollowEndsOnlyAHubThatHasNotParted`. It plants the failure, and does not stage the race.
- **Cost:** A hub whose ledger is damaged in that way exits one poll later.
