# A dead hub ended a slow hub's hold on the log

**Found by.** A model tester, by reading. It was not shown on real processes.

**What could happen.** While a slow hub takes a snapshot, the leader keeps the entries after it. Any failed transfer ended that hold. So among five hubs, a dead one could make the slow one need snapshot after snapshot.

**Fix.** Each follower has its own hold.

**Test.** `consensus.TestAFailedTransferEndsOnlyItsOwnFollowersHoldOnTheLog`, which fails if a failure clears them all.
