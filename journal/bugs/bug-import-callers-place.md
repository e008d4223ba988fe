# The caller's address was taken for the scene's

- **Found by** a model tester.
- **It showed** so: Address and Incident Location were joined, and Caller Latitude pinned the event, with no note.
- **Cause:** Any two columns of a place were parts of one address, and a position had no owner.
- **Fix:** Two houses, or an address beside the incident's own column in a row that says who called, refuse the file. The caller's position, flat and town are left out beside an address of the scene.
- **Tests:** `importer.TestTheCallersPlaceIsNotTheScenes`.
- **Cost:** Such a log needs `--column place=NAME`.
