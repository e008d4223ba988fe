# A survivor's position is dropped beside an address

**Found by** a model tester, with `named_position_dropped`.

**Steps.** Import a plea with "Camp behind the old cannery" under `Address`, and with `Survivor Latitude` and `Survivor Longitude`. `Verified`, `Corrected` and `Structure` do the same.

**How it showed.** The call had no position, and did not show the figures. With a listed address, it was drawn there instead. Plain `Latitude` and `Longitude` place it.

**Cause,** from reading the code. The new `isOfUnknownThing` makes a fallback of each coordinate whose name has no listed word, and any address beats a fallback.

**Test:** `importer.TestASurvivorsPositionIsAPin`.

**Fix.** Such a position is [the pin, or else shown](bug-other-position-beats-address.md).
