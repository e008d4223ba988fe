# A withdrawal by seq took back another report

**Found by.** A model tester of the store.

**How it showed.** A phone used one id twice, once while the cloudlet held reports. Withdrawing the first by its seq dropped the second.

**Cause.** The seq was turned into an id, and the id then led to the later report.

**Fix.** A seq stands if its report has that reporter and id. A repair keeps it in a held correction too.

**Test.** `store.TestACorrectionBySeqKeepsItsTargetWhenAnIDIsUsedTwice`.

**Cost.** One read for each correction by seq. A correction that a merge moves still goes by its id.

**Tried and failed.** Nothing.
