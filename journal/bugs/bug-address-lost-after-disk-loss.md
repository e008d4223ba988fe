# After a cloudlet lost its disk, its callers' addresses did not reach their rows

- **Found by** a model tester of the core.
- **It showed** so: A call was on the board. Its cloudlet's disk was replaced, and the caller's address and phone then got a 201 and went nowhere.
- **Cause:** A cloudlet knew its own callers only from its log, and the hub told it only of the others'.
- **Fix:** The hub leaves out only those who have called on the present link. The cloudlet sends no word again that follows a call in its own log.
- **Tests:** `outage.TestACallersAddressArrivesAfterTheirCloudletHasLostItsDisk`, `calls.TestACloudletIsToldOfItsOwnCallersOnlyOnANewLink`.
- **Cost:** 9 bytes for each of a cloudlet's callers of the last three hours, after a restart.
