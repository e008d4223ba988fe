# Reports taken without the data disk vanished under a complete ranking

**Found by.** A model tester of the store.

**How it showed.** A cut-off cloudlet confirmed 20 reports into an empty mount point. With its disk back, a complete ranking counted 10 of 30.

**Cause.** The witness compared a folder only with its own log's entry, and passed over newer ones.

**Fix.** Each entry keeps the keys of its first and last report. A folder that finds newer entries shows the hubs another identity until both keys are in its log, or the loss is accepted.

**Test.** `store.TestALogIsLackingUntilTheReportsOfItsStandInAreImported`.

**Cost.** The reports between the two keys were not checked, [which a later fix does](bug-retries-hide-stand-in.md).

**Tried and failed.** Giving the log a new identity for good was rejected: the way back would end in `accept-loss` with nothing lost. The last key alone would be met by one phone's retry.
