# Every cloudlet of a cluster that was moved to another disk was `data-lost`

- **Found by** a model that reran the case of a copied folder after [the fix for clones](bug-clone-of-a-silent-cloudlet.md).
- **It showed** so: A stopped cluster was copied whole, as the manual allows. In the copy, no cloudlet counted until its loss was accepted. Three hubs elected nobody in about one copy of twenty: each owed an entry that only the last leader had.
- **Cause:** A copy of a witness knows that it is one, and nothing told it that its original had stopped for good.
- **Fix:** `config/home` tells the folder from a copy of it. In a copy, `crest up` and `crest upgrade` have each witness take its original's place, unless that is still at its path and has taken more reports.
- **Tests:** `test.TestAClustersFolderThatIsCopiedWholeGoesOnCounting`, `TestACopyOfAClusterNamesTheCloudletWhoseOriginalHasConfirmedMore`; `cluster.TestTheHubsOfACopyDoubtOnlyAWitnessWhoseOriginalWentOn`.
- **Cost:** An older copy of the whole folder that replaces the original passes as complete, as it did at 62bce8a. No file is left that could tell.
