# Damage used up the memory, hung the cloudlet, or panicked it

**Found by.** A model tester of the store. The last two were admitted limits.

**How it showed.** A bit in a page's count of overflow pages killed each start. With both roots lost, reports hung. A lost cache of votes was a panic.

**Cause.** bbolt trusts its pages, and keeps its locks if it panics in `Begin`. A count had no way to fail.

**Fix.** `boltfile.Check` walks the pages before the file is written, and a file that fails is rebuilt. The roots are checked before each transaction. Lost votes end the link before a wrong sum can leave, and are read from the log again.

**Test.** `store.TestDamageThatTouchesNoReportLosesNone` and `TestRootsDamagedUnderARunningStoreNeitherHangNorDropAReport`; `votes.TestVotesThatTheDiskLosesAreReportedAndThenKeptInMemory`.

**Cost.** Each start reads every page's header: 0.3 s for a million reports in the kernel's cache, and longer from a cold disk. A damaged file with no room for a second copy stops the start, and says how much to free. A header that is damaged under a running cloudlet can still end it once.

**Tried and failed.** Nothing.
