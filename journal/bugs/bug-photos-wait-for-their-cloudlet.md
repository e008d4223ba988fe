# Photos that still count wait for their cloudlet

**Found by.** What was left of bug-fetched-photos-vanished.md.

**How it shows.** After more than eight doubtful reports at a cloudlet, its photos and texts are hidden until it has confirmed them: for a round trip, or for as long as its link has no room for photos.

**Cause.** Only the cloudlet knows which reports were withdrawn, and its answer at the cut names at most eight. The hub hides what it cannot vouch for, so it never shows a withdrawn photo.

**Fix.** Open.

**Test.** `gallery.TestAPhotoStaysAfterManyWithdrawalsOfOtherReports`, marked as a known bug.

**Tried and failed.** A list without either limit. The tests of the count and the rounds pass, but with every twentieth report corrected it took 196 bytes for 100 doubts, 2.2 KB for 1,000 and 14 KB for 5,000,
in each answer at the cut, against 2.5 to 4 KB for a cloudlet's whole epoch. Citizens' corrections would then delay rankings on just the links that are too spent to confirm photos.
No shorter answer is exact: a cloudlet that is not told which items the hub shows must tell apart every set of withdrawn reports.

**Not built.** The hub could name its items in the ranking's own round, with a bit for each in the answer. That costs bytes in every epoch, and still leaves the all-clears whose reach depends on the scheme, which comes after that answer.

**Designed, and not built.** A cloudlet could name only the doubts among the reports that it has sent to the hubs, which are a few dozen. But a text for a past ranking may be sent after the answer at a later cut, and would then pass as undoubted there.
So each item and each answer would need a serial number, and a restart would put all in doubt. Nine withdrawn items, or an all-clear of a like trouble, would still wait. That changes three protocols and only narrows a delay, whose error is on the safe side.

**Considered again.** The limit of 4,096 could end at the last unread correction or all-clear, and not at the last unread report. But a few in a hundred reports are such, so that would gain almost nothing.
