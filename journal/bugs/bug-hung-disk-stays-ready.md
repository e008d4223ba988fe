# A cloudlet whose disk hung stayed ready

**Found by.** A model tester of the core.

**How it showed.** Reports got no answer, and the status blamed the link.

**Cause.** Nothing timed the writer.

**Fix.** After 10 s in one commit, reports get 503, the cloudlet is not ready, and its disk is shown as `hung`.

**Test.** `store.TestAHungDiskIsOwnedUpToAndItsReportsCountOnce`.

**Cost.** An upload that is already writing its photo waits for the disk.

**Tried and failed.** Nothing.
