# A fire reported beside good news of another place did not count

- **Found by** the model that was fixing [misplaced reports](bug-placed-at-destination.md).
- **It showed** so: "Heron Market is fine. Fire at Egret School" was an aside.
- **Cause:** The model took it for an all-clear, and the check on that only kept it from ending anything.
- **Fix:** A hazard that is plainly reported at a named place counts, if the text's good news is all of other things.
- **Test:** `feature.TestATroubleBesideGoodNewsOfAnotherPlaceCounts`.
- **Cost:** None seen in the corpus.
