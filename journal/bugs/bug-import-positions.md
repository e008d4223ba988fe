# Corners, lists, units and shapes became wrong positions, with no warning

- **Found by** a model tester of the clients.
- **It showed** so: "23 y 12" was erased for a pin in Africa, `[lon, lat]` lay in Antarctica, `Longitude (W)` was east, and the cloudlet's warnings were not shown.
- **Cause:** Any two numbers were degrees, latitude first, and a column's remark was ignored.
- **Fix:** An address is a position only if it is precise. A list's order is taken from its name or its values, or else the file is refused. Units and hemispheres are read, and warnings are notes.
- **Tests:** `importer.TestEveryRowIsReadAsItWasMeant`, `importer.TestACloudletsWarningsAreShown`.
- **Cost:** A shape's accuracy is capped at 2 km: with its true size, a wide flood started no event.
