# Fetched votes were counted without their censuses

**Found by** reading b85bb34c, before any release had it. A hub counts a cloudlet's votes by itself only if it has each closing's whole census.
That check asked whether a *ranking* held the votes. The commit gave rankings on demand a second copy, `fetched`, for which the answer was no, so the check was passed over.

**Effect.** After a `resolve` or a `mark-false`, a ranking on demand could differ from the central count, and still say that it was complete.
With 40 cloudlets, six closings and 24 requests at once, one answer lacked the event of rank 23. Regular rankings were right.

**Why no test saw it.** The random scenarios are small, so a ranking there mostly holds all the votes anyway. Sixty seeds with many closings and concurrent requests all passed.
So did 16 cloudlets at 9,000 reports an hour. It took 40,000 and a top 25.

**Fix.** The check looks at the votes that are about to be counted. Test: `sim.TestFetchedVotesAreCountedByTheCensusesOfClosings`.
