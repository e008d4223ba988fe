# An import on a low disk lost ordinary rows' photos

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** Four of one phone's five damage reports were saved without their photos, and no later import could add them.

**Cause.** A row was sent without its photos if its sender had a later row, to keep their order.

**Fix.** The later rows wait with it. Only a call goes ahead, or goes without its photos.

**Tests.** `importer.TestOrdinaryRowsWaitForRoomInOrderAndKeepTheirPhotos`.

**Cost.** That sender's rows without photos wait for room too, and a call can be saved before its sender's older rows.
