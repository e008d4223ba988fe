# An undone merge was announced twice

- **Found by** the torture, with seed 94004.
- **It showed** so: The undo of a merge was announced as a split. The next epoch announced the same split again, with no ruling.
- **Cause:** The freed part was light, and faded in the same step. When it returned, learning saw its reports leave the event that had last counted them. It checked for an earlier announcement only between events that a ruling holds apart.
  The first guess had been the rule that announces counted moves, but that rule's split has a note, and this had none.
- **Fix:** A returning event is not split off again if an announcement already leads its reports there.
- **Test:** `rulings.TestAnUndoneMergeIsAnnouncedOnceAlthoughAPartReturnsLater`.
- **Cost:** None.
