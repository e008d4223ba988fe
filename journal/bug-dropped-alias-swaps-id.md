# An alias that came and went left an ID with the other event

- **Found by** the model tester `grouping6`. 62bce8a has it too.
- **It showed** so: Two fires without pins were joined by a gazetteer's alias, under the lighter one's ID. When the alias was dropped, that ID stayed with the heavier fire. The merge and the split were announced.
- **Cause:** An event that takes nearly all of another's reports survives the merge whatever their weights, and under the alias the lighter one can match them all. In the split, the larger part keeps the ID.
- **Fix:** None yet, for lack of time.
- **Tests:** `events.TestAnAliasThatComesAndGoesLeavesEachFireItsID`, marked as expected to fail.
- **Cost:** None.
