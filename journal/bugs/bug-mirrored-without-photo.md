# A receipt said "mirrored" for a photo that the mirror never got

**Found by.** A model tester of the store.

**How it showed.** A crowd used up the open files while the mirror caught up. After a disk swap, 1 of 50 photos was left.

**Cause.** Any error in reading a photo was taken for its loss, on both sides.

**Fix.** Only an absent file or a failed checksum is a loss. A retry is called mirrored only once the mirror says that it has the photos, and it replaces one that either side has lost. The photo server made the same mistake with previews, lists and reports, and so did intake with a photo's position.

**Test.** `mirror.TestAPhotoThatCannotBeReadForAWhileReachesTheMirror` and its neighbours; `photoserver.TestAFailedReadIsNotAnsweredAsAnAbsence`.

**Cost.** A photo on a bad sector stops the mirror, with its name in the status, until it is moved away.

**Tried and failed.** Nothing.
