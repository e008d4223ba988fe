# Houses near one landmark were one row, or none

- **Found by** a model tester of the clients.
- **It showed** so: Six households wrote "We are trapped at <address>, near Ibis Church" without pins, and none had a row. Up to four were one event. 62bce8a ranked them as one.
- **Cause:** They were grouped by the church. Matching then refused each the event, as another house's.
- **Fix:** A building that follows the addresses of different houses is their setting, as a town is. Far-flung pins with different addresses are parted too.
- **Test:** `TestHousesNearALandmarkHaveARowEach` and `TestABuildingAndItsAddressAreOneEvent` in `test/events`.
- **Cost:** A building that people give two different addresses for can take a row for each. Twenty pinned houses of one kind within a kilometre are still one area.
