# A purge restarted far hubs twice, and together

**Found by.** A model tester that timed calls on real processes.

**How it showed.** With hubs 600 ms apart and no fault, a purge held ticked calls for 7.5 to 10.8 s. A follower restarted twice, once at the same moment as another hub, so no majority was up.

**Cause.** A hub that had just restarted asked whether Raft's log was rewritten before Raft had opened it, and was told no. And each hub waited only 3 s for the one before it, which a far hub's return exceeds.

**Fix.** The question waits for Raft to start, and a hub waits 15 s for its turn.

**Test.** `consensus.TestAHubThatStartsAgainToForgetIsNeverToldThatItHasNot`, which failed before. The longer wait has no test.

**Cost.** While a hub is down, a purge takes 12 s longer.

**Left.** In three runs of the tester's script on a loaded machine, each hub restarted once and in turn. But the worst calls still took 8.5, 8.7 and 11.5 s, all from the leader's restart, which is a failover between hubs that have no `hub_line`. Handing the lead over first might save the election. That was not tried.
