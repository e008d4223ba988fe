# Above 225,000 open calls, a crew's scene lost a household

- **Found by** a model tester of the connectors, at five times the usual size.
- **It showed** so: Boat 3 had 12 Juniper Lane, where a second household had since called. After 240,000 other calls its scene had one household and no news, and its map got 503 for good.
- **Cause:** To bound its memory, the hub left out the least urgent rows without an owner of their own, also from a scene with a team. Every export by scene then failed.
- **Fix:** It leaves out only rows of scenes that nobody has, and keeps their numbers by house, building and tie. A scene that gets a team reads its own back. An export of scenes with teams is served.
- **The first fix failed** the tester's script once. A poll of the map took 25 to 37 s on a busy machine, near the script's limit, since the export read every open call whole before it filtered. It now filters by the row's number first, and the scenes and the map together take 0.3 to 0.5 s.
- **Test:** `calls.TestATeamsSceneIsWholeAmongTooManyRows`.
- **Cost:** An entry in a map for each row that is left out, which was not measured. Reading 100,000 rows with a bound of 10,000 took 1.8 to 2.3 CPU-s, and 1.4 to 1.8 before. Below the bound nothing changes.
