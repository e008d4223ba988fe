# "City Hall" in two towns was one event

- **Found by** a model, as a lead.
- **It showed** so: Unpinned reports of a fire at "City Hall, Belle Rive" and at "City Hall, Port Sulphur" had one row.
- **Cause:** Only addresses were told apart by their towns.
- **Fix:** So are buildings, if the town is listed or the name says only what sort of building it is.
- **Test:** `TestOneBuildingsNameInTwoTownsIsTwoEvents` in `test/events`.
- **Cost:** An unpinned report that puts a building in a listed town over 8 km from its event does not count for it. After a name of its own, an unlisted town cannot be told from a nickname, and parts nothing.
