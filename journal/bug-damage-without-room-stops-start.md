# One flipped bit stopped the start on a half-full disk

**Found by.** The model tester `store2`.

**How it showed.** With a bit flipped in an old page and no room for a second `reports.db`, the cloudlet exited at each start.

**Cause.** Any fault in the page check led to a rebuild, and its failure was fatal.

**Fix.** The check tells when only leaves are wrong or pages are gone, and none is on the way to a table's last key. The cloudlet then starts, and the repair waits for room. Damage on that way, or to a branch's contents, a page's length or the free list still stops the start: writing could destroy intact reports.

**Test.** `store.TestADamagedOldPageStopsNoStartThatLacksRoomForARepair`. `TestADamagedFreeListStopsNoStartThatLacksRoomForARepair` is marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** Nothing. The open part needs a second file for held reports, which was not built.
