# An alias that came and went left an ID with the other event

- **Found by** a model tester of the grouping. 62bce8a has it too.
- **It showed** so: Two fires without pins were joined by a gazetteer's alias, under the lighter one's ID. When the alias was dropped, that ID stayed with the heavier fire. The merge and the split were announced.
- **Cause:** Under the alias the same reports matched both events, so their shares did not say which was the heavier. In the split, the larger part kept the ID, whichever event it had been.
  The part that was not listed also kept the listed place's position.
- **Fix:** After a change of the words, the reports that rankings have counted decide the survivor. When the alias goes, the part with the merged event's name gets that ID back at any size, and takes the position with it.
- **Tests:** `events.TestAnAliasThatComesAndGoesLeavesEachFireItsID`, with either fire the heavier before and after.
- **Cost:** None.
