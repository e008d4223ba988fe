# On a low disk, one row with a photo stopped an import

**Found by.** A model tester of connectors.

**How it showed.** The cloudlet refused photos and still took texts. After a row with a photo, "My baby is not breathing" was never sent.

**Cause.** The import took 507 for the cloudlet's failure, and gave up on all its later rows.

**Fix.** 507 is one row's outcome. That row waits for the next import. A call, or a row that its sender's next would overtake, is saved without its photos, and counts as bad.

**Test.** `importer.TestARowWithoutRoomForItsPhotoHoldsUpNoOther`.

**Cost.** Such a row's photos cannot be added by a later import, which names the row again.
