# A restore filled the disk with photos, and never ended

**Found by** a model tester, with `restore_never_ends_for_photos`. The cloudlet stayed out of every ranking.

**Cause.** Photos came ahead of their reports, and left no room for later ones.

**Fix.** When reports do not fit, photos that the mirror has whole are left to it alone.

**Tried.** Dropping only the photos of reports that were already restored passed the script. It hung the test, whose reports all came in one part.

**Test.** `TestRestoredPhotosMakeRoomForLaterReports`.

**Cost.** The disk is still nearly full afterwards.
