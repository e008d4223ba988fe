# A building's row was titled by its town

- **Found by** a model checker, who saw that a test took either title.
- **It showed** so: Evacuees name a building, and many add the town. In 2 of 48 scenes a row had the right place and count, but read like "People trapped at Marisol".
- **Cause:** The title went to the commonest name, and twice as many gave the town as the building.
- **Fix:** `titleOf` passes over towns if a compact event's commonest other name is a building's.
- **Wrong guesses:** That the entry lacked the building's name, because the town or "nursing home" stood in for it. Sending more names changed no title, and cost two storms a quarter of an event.
- **Test:** `events.TestEachBuildingOfAnEvacuatedTownKeepsItsRow`, which now takes only the building's name.
- **Cost:** None of [the storms](../grouping-scores.md) changed.
