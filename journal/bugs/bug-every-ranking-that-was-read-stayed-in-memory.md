# A hub kept up to 1,024 whole rankings for their readers

**Found by.** A model, reading the API's caches for the cause of a hub's 2.8 GB.

**How it showed.** A reader of each new revision left the hub holding all of them. A region's takes megabytes, so a hub's memory rose for days. With a reader of every district, a follower held 260 MB of decoded rankings after seven epochs.

**Cause.** The cache of pages was sized for 300 districts and two roles, and counted pages. But each page held the ranking that it was made from. A page of a superseded revision even held a copy of its own, since `?revision=` passed by the cache of rankings.

**Fix.** Pages belong to their revision, and go with it. A hub keeps the latest and the last eight that were read.

**Test.** `api.TestAReaderOfEachRankingLeavesTheHubOnlyTheLastFew`. Before the fix, 40 of 40 were held.

**Cost.** A client that goes round more than eight past revisions has each decoded again, in about 6 ms for a region.
