# An event showed three look-alikes and missed the photo that differs

- **Found by** a model, on restoring a test that had been loosened.
- **Showed as:** of 60 cloudlets with near copies of one photo, one also had another. It was never fetched.
- **Cause:** the hub settled for look-alikes after 12 previews or 2 s, for speed.
- **Fix:** it settles only once it has seen every listed photo that it can reach. After three look-alikes it tries up to 64 at once.
- **Tried:** widening by one for each look-alike. Forty of them then took 6.5 s, past the 5 s of `TestABurstOfAlikeShotsDoesNotHoldUpTheBoard`.
- **Test:** `gallery.TestADifferentShotIsFoundAmongSixtyAlike`.
- **Cost:** the start of a preview, at worst all of it, for each listed look-alike, within each link's budget. Such an event's second and third photos come later.
