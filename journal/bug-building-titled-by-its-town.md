# A building's row can be titled by its town

- **Found by** a model checker, who saw that a test took either title. It is open, and no fix was tried.
- **It showed** so: Evacuees name a building, and many add the town. In 2 of 48 scenes a row has the right place and count, but reads like "People trapped at Marisol".
- **Cause:** Not traced.
- **Test:** `events.TestEachBuildingOfAnEvacuatedTownKeepsItsRow`, marked `building-titled-by-its-town`.
