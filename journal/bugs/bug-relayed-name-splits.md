# One imported name took a row for each group of cloudlets

**Found by.** A model, while it mended the import.

**How it showed.** 24 phones reported a gas leak at one unlisted school, with no pin. Spread over six cloudlets by an import, they were two events.
A model tester of the operator's tools also saw an unpinned event lose its ID and title when a retired cloudlet's export was imported 11 km away.

**Cause.** A name's reach goes by the sites of its cloudlets, although a relayed report's cloudlet says nothing of its place.

**Fix.** A relayed report with no place says so in its features. Matching and learning then take it to have no site, and it goes with the town where
its name is commonest.

**Test.** `events.TestOneNameIsOneRowWhereverItsRelayedReportsAreSaved`, with and without witnesses at the scene,
and `TestReportsThatAreRelayedToAFarCloudletKeepTheirEvent`.

**Cost.** A byte for each such vote on a link. Relayed reports of namesakes in two towns all count for one of them, unless they give the town.
