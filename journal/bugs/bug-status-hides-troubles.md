# The status said that all was well while calls were stuck and pleas refused

**Found by.** Model testers of the promises and the network.

**How it showed.** A lone hub whose disk hung showed no new calls, and stayed ready for up to five minutes. A cloudlet with a full disk refused a plea, and the hub did not name it.

**Cause.** A hub judged itself only by its last ranking, and knew of a cloudlet only whether it answered.

**Fix.** One list of `troubles` is in every hub's status. Cloudlets send their kinds when those change, on the ranking's lane, which still has room when calls have spent theirs. Hubs time their writes, try their disks every 5 s, and ask each other.
A full cloudlet keeps the last of its disk, and a reserve of 512 KB, for pleas. With every free byte of its disk taken, one still saved 150 of 150 pleas of 850 bytes.

**Test.** `test/hubs/troubles_test.go`; `store.TestPleasAreSavedWhileAnotherProgramTakesEveryFreeByte`.

**Cost.** Two small synced writes every 5 s at a hub. A cloudlet at which all is well sends nothing.
