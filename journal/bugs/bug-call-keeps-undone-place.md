# A call stayed where an undone `add-place` had put it

- **Found by** a model tester of the operator's tools.
- **It showed** so: Its event moved, and the call stayed 75 km off.
- **Cause:** The gazetteer's point travelled as the call's own.
- **Fix:** A call names the listed place that it took its position from, and the hub looks that up in the newest rules for rows and areas.
- **Tests:** `alarm.TestACallFollowsItsPlaceWhenTheGazetteerIsCorrected`.
- **Cost:** The name's bytes. A message in the history keeps the position that it came with.
