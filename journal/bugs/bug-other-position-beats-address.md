# A county's position beat the call's address

- **Found by** a model tester, with `other_position_beats_address`.
- **It showed** so: `Zip Centroid Latitude` and `Destination Latitude` became the pin, 3 km from the address.
- **Cause:** A position was the scene's unless its name was on a list of other owners.
- **Fix:** Beside an address the list now runs the other way: a position that names an owner is the pin only if that may be the scene (`isOfUnknownThing`).
- **Test:** `importer.TestAPositionOfSomethingElseIsNoPin`, which fails without the fix.
- **Cost:** A true pin under an unusual name is only shown as a remark, if the file has addresses.
- **The first version** dropped such a position unseen, and knew neither `Verified` nor `Survivor`. Another model tester found that, with `named_position_dropped`.
