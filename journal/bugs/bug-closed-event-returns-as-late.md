# An event that was closed while its cloudlet was away returned as late

**Found by.** A model tester of the board.

**How it showed.** The revisions of epochs before the ruling announced it as late, and the board showed it above the live ranking.

**Cause.** A closing cleared only the announcements that its author had seen.

**Fix.** It also clears those of epochs that ended before it, whose reports it closed.

**Test.** `ledger.TestLateReportsThatARulingClosedAreNoOpenLateEvent`.

**Cost.** Nothing measurable.

**Tried and failed.** Going by the ID after merges hid the late reports of a live event that was merged in later, as a model tester found
(`TestAClosingClearsNoLateReportsOfAnEventMergedInLater`).

**Later.** The browser test failed once at a load average of 400. A closing that comes after its epoch's `Learn` takes effect in the next, so its own epoch was still announced as late.
It now clears every epoch before the first that follows it: `TestAClosingJustBeforeACutClearsTheLateReportsOfItsOwnEpoch`.
