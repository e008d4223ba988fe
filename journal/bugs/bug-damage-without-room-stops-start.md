# One flipped bit stopped the start on a half-full disk

**Found by.** A model tester of the store.

**How it showed.** With a bit flipped in an old page and no room for a second `reports.db`, the cloudlet exited at each start.

**Cause.** Any fault in the page check led to a rebuild, and its failure was fatal.

**Fix.** The check tells when only leaves are wrong or pages are gone, and none is on the way to a table's last key. The cloudlet then starts, and the repair waits for room. With any other damage, writing could destroy intact reports. The start then parks the file, and holds new reports in a small one, as it would for a mirror that is down. Once there is room, it rebuilds the log from the parked file and admits them.

**Test.** `store.TestADamagedOldPageStopsNoStartThatLacksRoomForARepair`, `TestReportsAreHeldUntilThereIsRoomToRepairAnyPage`, `TestAParkedFileThatIsDeletedIsALoss`.

**Cost.** While parked, the cloudlet is missing from rankings, and `crest export` refuses its folder. Parking takes a hard link, so on FAT the start still fails. A running cloudlet that meets such damage refuses reports until there is room, or it is restarted.

**Tried and failed.** Writing a new free list in place was rejected: it mends one kind of page, and edits bbolt's roots by hand.
