# A withdrawal by seq took nothing back after a merge

**Found by.** A model tester of the core.

**How it showed.** Three of six reports without ids were withdrawn, and all six counted after the merge.

**Cause.** The targets got new seqs, and their corrections kept the old ones.

**Fix.** A correction that is moved names its target by the id that the target gets.

**Test.** `store.TestAHistoryEndsAlikeThroughHoldsAndMerges`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
