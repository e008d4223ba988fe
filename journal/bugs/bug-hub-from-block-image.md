# A hub from an image of its disk's blocks voted, and nobody noticed what was lost

- **Found by** a model tester of the hubs.
- **It showed** so: Such a hub helped elect one that lacked a confirmed decision, even while the hub that had it was up. That one then kept a ledger unlike the others', since it skips the entries that it has applied, and Raft takes two entries with one term and index for the same.
- **Cause:** The image brings back the witness as the very file that it was. Nothing compared running ledgers.
- **Fix:** Until a hub has been level with a leader, it asks every other hub, and supports no candidate whose log is shorter than one that could stand. Each replicated command has a nonce, and hubs compare a digest of those five times a second. One that differs from the leader, or from a majority that agree, hands them its witness's reach, sets its folder aside and catches up. A new incarnation then announces the loss, and brings back revocations, enrolments and hidings.
- **Tests:** `consensus.TestAHubFromAnImageElectsNobodyWhoIsBehindAHubThatItHears`, `TestAHubThatTheOthersWentOnWithoutHandsOverItsReachAndGivesWay`; `hubs.TestWhatAHubFromAnImageForgotIsAnnouncedWhenItsLeaderReturns`.
- **Cost:** A hub that has just started supports nobody for up to 3 s if another's packets vanish, and for up to 20 s if the hub with the longest log cannot get elected. About 30 bytes a fact on disk, and 8 in memory.
- **What no fix can remove** (`consensus.TestAHubPutBackFromAnImageOfItsBlocksGivesNoVote`): Let A and B confirm a decision while C is off. Then A dies, and B is put back. B and C are now bit for bit what they would be had all three lost power at the time of the image, and A not come back. There they must elect a leader, so they do here. Only waiting for every hub after each boot would be safe, and three hubs would then not outlast the loss of one in a power cut. The two histories can give one revision's number twice. Lost rulings stay in the folder that is set aside, and must be made again.

**Later.** [Lost decisions now come back](../forks-of-a-history.md#decisions-come-back) when A returns, and the cloudlets' memo has the loss announced before that (`hubs.TestDecisionsThatOnlyOneHubStillHasComeBack`).
Files that are copied back in place are told by the odometer, and that hub gives no vote (`consensus.TestAHubWhoseFilesAreCopiedBackInPlaceWaitsForTheHubThatKnowsMore`).
The marked test differs from that one only in that it renames the odometer back too. So what is left is the time while A is down, in which no hub's file differs from a power cut's.

**Later still.** Two witnesses were not being heard.

| Who could tell | What was missed | Now |
|---|---|---|
| A hub that is cut off from the leader, but hears the follower | It had been told five times a second how far the log was committed, and then elected a leader without that | Hubs pass on the furthest commit that they know of, and keep it in the witness if they lack the entry. None supports a log that ends before it. If every hub answers and none has it, a new incarnation begins. `consensus.TestAHubThatOnlyHeardOfACommitElectsNobodyWhoLacksIt` |
| A cloudlet whose call, or whose revision, the hub had committed | The memo named only the first ranking of the highest epoch, and counted decisions. A lone hub could give a revision's number twice | The memo has the count and the lineage of all facts, and a lone hub's facts have a lineage too. `ledger.TestAnImageAccountsForJustTheTipsThatItShares`, `hubs.TestALoneHubFromAnImageNoticesThatItLostACall` |

- **Rejected: have the hub that heard owe the entry,** as if it had acknowledged it. That needs no new rule, but a follower that merely lags could then not vote for the one that is level, and three hubs would not outlast the leader.
- **Rejected: a memo for each entry of calls.** At 300 entries an epoch, six keepers and about 230 bytes on the wire, that is 1 KB a cloudlet of a goal of 6. Entries of calls and photos alone make 12 editions an epoch, six of them at once, so a night's every call is told. Cloudlets send lost calls again in any case.
- **A wrong first try** gave a lone hub's facts random nonces. Two ledgers with the same content then had other lineages, and could not mend each other's volumes. The nonce is now a hash of the fact.

The marked test stays: there the third hub is off, and there is no cloudlet.
