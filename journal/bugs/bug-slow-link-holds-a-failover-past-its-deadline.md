# A slow link held a failover's ranking past 10 s

- **Found by** the simulator's seed 21, after other changes had shifted its course. The fault was `successor-lost`, with hubs 600 ms apart.
- **It showed** so: The ranking was committed 10.2 s after the cut. The leader was elected at 4.4 s, and a cloudlet behind a mesh linked at 6.6 s.
- **Cause:** The new leader was still gathering its fleet, so that cloudlet became a producer. Its question then got the whole time that its link needs, to 9.6 s. The deadline of 8 s applied only to cloudlets that were left out already, and to the last fiftieth of a fleet.
- **Wrong guess:** The judge said 16 s, so I first looked for a late reader. Its client had only missed the ranking at one poll.
- **Fix:** At a failover's deadline, a ranking goes without any minority that has stopped answering. A leader that starts too late to meet the deadline waits as before.
- **Test:** `rounds.TestASlowLinkThatCallsANewLeaderLateHoldsNoRankingForTenSeconds`, over 35 times of election and call. Most fail without the fix.
- **Cost:** Such a cloudlet comes in a revision, a second later.
