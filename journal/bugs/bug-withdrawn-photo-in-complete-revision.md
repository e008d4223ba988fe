# A revision showed the photo of a copy that it did not count

**Found by** a model tester, with `withdrawn_photo_in_complete_revision`. Its sender had withdrawn the original.

**Cause.** A ranking's photos and texts were chosen without regard to who counts a carried report.

**Fix.** They go by the ranking's own rules.

**Test.** `TestACopyThatARankingDoesNotCountIsNotShown`.

**Cost.** None.
