# Two clusters ran side by side for good

- **Found by** a model's reading of [changing the hubs](../changing-hubs.md).
- **It showed** so: Hubs that a recovery had shut out returned, and elected a leader. A hub that was put back from when it was alone served alone. A hub that was removed while down never learnt it.
- **Cause:** A hub refused a former hub's key, and a lone hub has no port for others. So neither side heard of the other.

| Case | Fix | Test, in `hubs` |
|---|---|---|
| A majority removed the hub | Its calls are answered with the roster, and it stops serving. Each call is checked, also on an old connection | `TestAHubThatWasRemovedWhileDownIsTold`, `TestAHubThatWasRemovedAndThenRecoveredGivesWay` |
| A recovery shut hubs out | The recovered side asks them twice a second how many cloudlets their rankings have counted since. It dismisses them, unless that is more than its own count. It then copies their ledgers, and submits their decisions again | `TestShutOutHubsThatReturnAreDismissed`, `TestTheDecisionsOfDismissedHubsComeBack` |
| The shut-out hubs kept the fleet | The recovered hub gives its cloudlets their list, sets its folder aside, rejoins, and submits its decisions again | `TestAHubThatWasRecoveredAcrossACutRejoinsTheHubsThatKeptTheFleet` |
| The recovered hub is down, or removed since | It signs its roster once the recovery is final. Each later hub keeps that, and posts it to the shut-out hubs' APIs | `TestTheShutOutAreDismissedAfterTheRecoveredHubIsRemoved` |
| A founder is alone again | The others keep a roster that it signed, and post that to its API. It also serves nothing once most cloudlets have told it of later hubs | `TestAFounderThatIsPutBackFromWhenItWasAloneRejoins` |

`TestInterruptedCommandsLoseNothingAndGiveNoSecondLeader` mixes removals and recoveries with additions, restores and lost machines.

- **The first version had two bugs,** which a model tester's `recovered_cluster_yields` led to. It yielded to a single hub that could not lead. And only the leader judged, whose key the shut-out hubs may not know (`TestARecoveredHubYieldsToNoHubsThatCannotLead`, `TestARecoveredHubDismissesTheShutOutAsAFollowerToo`).
- **Rejected: the recovery always wins.** A hub that is recovered at a cut-off site would stop the hubs that had served everyone else, as the cut ended.
- **Rejected: each side compares for itself.** Both counts grow, so both sides could yield.
- **Cost:** A recovered cluster's leader dials each shut-out address twice a second, for good. `crest hubs remove` of that hub ends this (`TestARecoveryIsFinalOnceTheLostHubsAreRemoved`). At first it also [trusted that hub's key too far](bug-shut-out-key-undoes-recovery.md).
- **What no fix can remove:** Let B and C run with some cloudlets, and hear nothing of A. They get the same messages whether A is dead or was recovered. They must serve in the first case, so they do in the second. Likewise, a founder from an image that hears no later hub or cloudlet is, bit for bit, a lone hub after a power cut.
- **Left:** A cloudlet that followed the recovered hub, and is off while that hub yields and leaves, needs its file again.
