# Photos that still count wait for their cloudlet

**Found by.** What was left of bug-fetched-photos-vanished.md.

**How it shows.** After more than eight doubtful reports at a cloudlet, its photos and texts are hidden until it has confirmed them: for a round trip, or for as long as its link has no room for photos.

**Cause.** Only the cloudlet knows which reports were withdrawn, and its answer at the cut names at most eight. The hub hides what it cannot vouch for, so it never shows a withdrawn photo.

**Fix.** Open. Nothing below was built.

**Test.** `gallery.TestAPhotoStaysAfterManyWithdrawalsOfOtherReports`, marked as a known bug.

**Considered.** Any number of reports can be withdrawn in an epoch, so no list of a fixed size is exact, and one without a bound lets photos delay the ranking on just the links that are short of bytes.
A longer list, or a range of seqs for the rest, only moves the limit. Counting a ranking that spares an item as its confirmation would make the limit one for each epoch, and not end it.
An exact fix needs the hub to name the items that it shows in the ranking's own round, and a bit for each in the answer.
