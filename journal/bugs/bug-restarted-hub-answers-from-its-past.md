# A hub that had just restarted answered without the newest calls

- **Found by** the benchmark, at [a region's full size](../where-the-time-goes.md#two-more-runs).
- **It showed** so: Three calls were on two hubs' boards. The third had restarted 10 s before, and listed its calls without them.
- **Cause:** Only a hub that had lost part of its disk withheld its answers. One whose disk was whole answered from its first moment, and only the header `Crest-Fresh` told.
  Among near hubs that lasts under a second. A far hub gets one turn of old entries, 16 to 48 KB, for each round trip, and none around a cut. Half an epoch of a region is about 1 MB.
- **Fix:** A hub that has not been level since it started is *returning*, for as long as it can expect a leader. A request then waits up to 2 s, and gets 503.
  A hub that most others do not answer, or that finds no leader in 6 s, is cut off, and serves what it has as before.
- **Tests:** `consensus.TestARestartedHubLacksNothingOnceItStopsReturning`, `consensus.TestAHubThatRestartsCutOffAnswersWithWhatItHas`, `api.TestEveryReplySaysHowFreshTheHubIs`.
- **Cost:** That hub's readers must use another until it has caught up. One that starts behind a dead line answers 3 s later than before.
- **Not chosen:** Larger turns for old entries. By a count they would halve the wait at best, and a turn of 128 KB that had just left would stand in front of a ranking for 0.6 s.
