# A missed epoch showed one part of a split at the other's place

- **Found by** the torture with splits.
- **It showed** so: A split and a later ruling both came while the hubs were down. In the epochs between, the part that kept the ID had its own score, but the whole's position.
- **Cause:** Such an epoch takes the catalog from before the split. The new part came from the split's record, and the other kept its old ground.
- **Fix:** Both take their ground from the record.
- **Test:** `rulings.TestAMissedEpochPlacesEachPartOfItsSplit`.
- **Cost:** None.

## Two more ways, found later

The torture (seed 92026) showed it once more: in a missed epoch, the half that kept the ID lay midway between both. Its score was right.

- **Cause:** The event had been split, made whole and split again. A missed epoch undoes the later split by joining its new part to the old ID, so that
  no twin is founded on that part's ground. The old ID was then only a half, and took in the other half's ground. That ran only if some ruling, of any event, lay between the missed epoch and the ranking before.
- **A wrong first test.** Random splits, undos and missed epochs passed without a fix, until the test made unrelated rulings too.
- **The test then found a third way,** with no missed epoch: undoing the undo of a split left the kept half with the disc that had been learnt for the whole.
- **Fix:** A later part brings only ground that no event had at the time. And whenever a split is restored, the kept part gets its recorded ground, plus what the whole has gained beyond both parts. That replaces the first fix's special case.
- **Test:** `rulings.TestThePartsOfASplitLieAtTheirOwnPlacesInEveryEpoch`.
