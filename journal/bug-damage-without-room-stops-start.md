# One flipped bit stopped the start on a half-full disk

**Found by.** The model tester `store2`.

**How it showed.** With a bit flipped in an old page and no room for a second `reports.db`, the cloudlet exited at each start.

**Cause.** Any fault in the page check led to a rebuild, and its failure was fatal.

**Fix.** The check tells when only leaves other than a table's last are wrong. The cloudlet then starts, and the repair waits for room. Damage to a branch, a last leaf, a page's number or length, or the free list still stops the start: writing could destroy intact reports.

**Test.** `store.TestADamagedOldPageStopsNoStartThatLacksRoomForARepair`. `TestADamagedFreeListStopsNoStartThatLacksRoomForARepair` is marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** Nothing. The open part needs a second file for held reports, which was not built.
