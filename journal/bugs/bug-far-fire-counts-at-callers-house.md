# A fire at another address raised its caller's own row

- **Found by** a model tester, with `far_fire_counts_at_callers_house`. It came with [the fix for a later fire](bug-later-fire-adds-no-points.md).
- **It showed** when someone trapped at 101 Elm Street wrote "My sister's house at 900 Harbor Road is on fire". Her own row went from 37 points to 59.
- **Cause:** The cloudlet gives the sign for fire to a message with any address, and leaves it to `scene` to compare that with the call's. Nothing there did. The message headed its own row, and was shown in hers with its sign.
- **Fix:** A row leaves out that sign if the message is no call, is filed in another row, names another house, and does not put its sender there.
- **The safe side:** The points stay if either has no address, or she writes "Our house is on fire, sorry it is 21 Elm Street". The far fire keeps them in its own row.
- **Rejected:** No sign for any message with an address. "12 Elm Street is on fire" would then lose its points, and a cloudlet may not have the call to compare with.
- **Cost:** A bare "14 Elm Street is on fire" does not raise the row next door.
- **Test:** `alarm.TestAFireAtAnotherHouseCountsForTheCallersOnlyIfItMayReachThem`.
