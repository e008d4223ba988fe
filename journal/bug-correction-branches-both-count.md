# A withdrawal by the original's id missed its newest correction

**Found by.** The model tester `core4`.

**How it showed.** B corrects A. A window later C corrects B, and D withdraws A. C still counts.

**Cause.** A correction's original is found only through the corrections in the window.

**Fix.** Open. The form always corrects the newest version, so it takes a program that mixes the two ways.

**Test.** `rulings.TestAWithdrawalOfAnOriginalEndsItsNewestCorrection`, marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** Nothing was built. Each vote could name its family's first report, but samples and doubts follow a correction to its direct
target, and would have to change with it.
