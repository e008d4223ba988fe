# A missed epoch showed one part of a split at the other's place

- **Found by** the torture with splits.
- **It showed** so: A split and a later ruling both came while the hubs were down. In the epochs between, the part that kept the ID had its own score, but the whole's position.
- **Cause:** Such an epoch takes the catalog from before the split. The new part came from the split's record, and the other kept its old ground.
- **Fix:** Both take their ground from the record.
- **Test:** `rulings.TestAMissedEpochPlacesEachPartOfItsSplit`.
- **Cost:** None.
