# One flipped bit in a branch page cost the whole log

**Found by.** A model tester of the store.

**How it showed.** The repair gave up 5,000 intact reports. With a mirror it fetched them one at a time, for over an hour.

**Cause.** Records were reached only through the damaged tree, and each replacement had a fetch and a commit of its own.

**Fix.** `boltfile.Carve` finds entries without the tree or any header, and their checksums tell which are real. The chain of hashes picks among copies of one seq. The witness keeps a spare state. Fetches and commits go by the megabyte.

**Test.** `store.TestDamageThatTouchesNoReportLosesNone`, `TestAnyDamagedPageCostsAtMostItsOwnReports` and `TestARepairFetchesManyReportsAtOnce`.

**Cost.** A repair holds about 50 bytes for each report. Rebuilding a million reports took 14 s on a busy machine.

**Tried and failed.** Nothing.
