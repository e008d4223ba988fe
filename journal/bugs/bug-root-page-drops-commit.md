# A damaged root dropped a commit, and a damaged index doubled retries

**Found by.** It was an admitted limit. A model tester of the store showed it on real processes.

**How it showed.** A power cut within a second of a commit, with the newest root lost, dropped 20 reports. A lowered count in an index page saved retries twice.

**Cause.** The witness was synced a second late, for speed. Two whole neighbours were taken to prove that nothing lay between them.

**Fix.** The witness is synced before each receipt. Each index entry names the next key, so a hidden one shows. bbolt's roots are checked before each transaction.

**Test.** `store.TestEachWriteOfTheWitnessIsSynced` and `TestAnIndexThatHidesKeysCannotSaveAReportTwice`.

**Cost.** A third sync for each commit, which [cost about a quarter of the rate](../store-repair.md#the-newest-root) when it was first tried. With the other witness and the index, `BenchmarkSaveText` fell by 35 to 45% in three alternating runs on a busy machine. Eight bytes an index entry, and a second write for each. An entry from an earlier release gets its link only when a key is put after it, or at a repair.

**Tried and failed.** A count of entries would need a walk of the index, and would miss damage under a running cloudlet.
