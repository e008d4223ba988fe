# A phone could count twice if its cloudlet was late or over budget

**Found by** reading the code. It was not shown on real processes.

**Cause.** Rankings held a cloudlet back until its carried reports were its own again only if it had been `unreachable`, and only for a while after a new link.

**Fix.** That now holds for `late` and `budget` too, from when the link can carry an answer. A late cloudlet that answers the hub in every epoch keeps its reports, and revisions count it.

**Tests.** `ledger.TestACloudletIsReturningUntilTheNextRankingCountsNoCopies` and `rounds.TestACloudletThatNeverLostItsLinkIsHeldBackToo`.

**Cost.** Such a cloudlet is `unreachable` in one more first revision.
