# A clone got no welcome, and its cloudlet went on counting

- **Found by** seed 60 of the simulator, on a new course: `lost`.
- **It showed** so: A clone of a cloudlet on 12,000 bytes ran for 72 s unnoticed. It could pay for one hello to each hub.
- **Cause:** The leader's claims were refused, so it stretched its grace for the welcome. It reckoned with 37 bytes that were still free, but the price of the stretch took those. That left room for 105 bytes of 134.
- **Fix:** A stretch makes the grace alone hold the packet. The price of each byte is as before.
- **Tests:** `budget.TestAStretchedGraceHasRoomForItsPacket`. The seed now keeps every promise.
- **Left:** A clone on so spent a budget has no second hello if the first is lost.
