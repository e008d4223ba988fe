# A damaged index stopped all new calls, and a full disk panicked the hub

- **Found by** model testers of the calls and the hubs.
- **It showed** so: After one flipped bit no call arrived, and status said ok.
- **Cause:** A reader that met damage only deleted the folder, and the hub ended only at the next entry, which could not come. Pebble's `Fatalf` panicked.
- **Fix:** Whoever meets damage has `Follow` derive the index again, while readers get 503 and `partial`. `Fatalf` ends the store's health, and the hub exits with the cause.
- **Tests:** `calls.TestDamageThatOnlyAReaderMeetsIsMendedWithoutARestart`, `TestAFatalErrorOfTheStoreIsAnErrorAndNoPanic`.
- **Cost:** None.
- **Tried or rejected:** With only that, a disk that filled while Pebble opened made it retry a flush for ever, and the hub hung. Opening is given up 3 s after the first error.
