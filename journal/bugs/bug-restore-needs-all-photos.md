# A restore onto a small disk never ended

**Found by.** A model tester of the core.

**How it showed.** The cloudlet held all reports and calls, since the old photos did not fit.

**Cause.** Records were adopted only after all their photos.

**Fix.** A photo that does not fit stays on the mirror, and is fetched when it is wanted and there is room.

**Test.** `mirror.TestARestoreGoesOnWithoutThePhotosThatDoNotFit`.

**Cost.** Such a photo has one copy, which the log says.

**Tried and failed.** Nothing.
