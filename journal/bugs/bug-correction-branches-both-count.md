# A withdrawal by the original's id missed its newest correction

**Found by.** A model tester of the core.

**How it showed.** B corrects A. A window later C corrects B, and D withdraws A. C still counts.

**Cause.** A correction's original is found only through the corrections in the window.

**Fix.** Each vote names the first report of its family (`tally.Families`), which a cloudlet finds by reading back through its log.
Counts, samples, doubts and learning go by that, and none of them follows a chain any more.

**Tests.** `TestAWithdrawalOfAnOriginalEndsItsNewestCorrection` in `rulings` and `central`, and `votes.TestOnlyAFamilysNewestStandsInAnyWindow`.

**Cost.** A correction of a report from before the window reads one saved report for each version back to the first.
A file for `crest rank --steps` needs those versions too.

A correction that arrives out of turn is [another bug](bug-correction-overtakes-original.md).
