# `hubs add` stopped a lone hub with a full disk

- **Found by** a model tester, with `add_stops_hub_with_full_disk`.
- **It showed** so: The hub had been serving from its reserve, and then exited at every start.
- **Cause:** Its first snapshot did not fit.
- **Fix:** The command measures that snapshot, and refuses without room for two and the reserve.
- **Test:** `hub.TestALoneHubWithoutRoomForALogStaysAlone`.
- **Cost:** None.
