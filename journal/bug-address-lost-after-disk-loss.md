# After a cloudlet lost its disk, its callers' addresses did not reach their rows

**Found by.** The model tester `core4`.

**How it showed.** A call was on the board. Its cloudlet's disk was replaced, and the caller's address and phone then got a 201 and went nowhere.

**Cause.** A cloudlet knows its own callers only from its log, and the hub tells it only of the others'.

**Fix.** Open.

**Test.** `outage.TestACallersAddressArrivesAfterTheirCloudletHasLostItsDisk`, marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** Nothing was built.
