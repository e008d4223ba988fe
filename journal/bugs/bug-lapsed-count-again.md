# Long-past reports counted again at their own cloudlet

- **Found by** a model tester.
- **It showed** so: a recovered disk's export, imported after `accept-loss`, brought its whole history into the live ranking.
- **Cause:** `lapsed` was heeded only at other cloudlets.
- **Fix:** It is heeded everywhere.
- **Tests:** `importer.TestMovedReportsKeepTheirPlaceAndOldOnesAreNoNews`.
- **Cost:** A cloudlet that is data-lost only for lapsed reports stays so until `crest accept-loss`, as the import's note says.
