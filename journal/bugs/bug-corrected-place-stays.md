# A corrected gazetteer left its event 12 km off

- **Found by** a model tester of the rankings.
- **It showed** so: An event without pins stayed at the old position for good. After an undone alias, one stayed at the other event's place.
- **Cause:** A group without pins always kept its old shape.
- **Fix:** After new rules it follows its listed place. It loses its shape if the pins that gave it split off.
- **Tests**, in `test/events`: `TestACorrectedGazetteerMovesItsEvent`, `TestAnUndoneAliasLeavesNoEventAtItsPlace`.
- **Cost:** None.
- **Not fixed:** After a place's alias is undone, the part that splits off gets a new ID, with an announcement, and not its old one.
