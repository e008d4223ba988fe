# After a restore, a merge was in a ranking before it was announced

**Found by** a torture on a loaded machine, once. Its record was lost, so the cause was found by reading, and is the likeliest one and not a proven one.

**How it showed.** A merge or a split was announced later than the first ranking in which it held.

**Cause.** A restore moves the state's epoch up to the witness's, and owes the reports since the backup a ranking in the epoch of the *trace*.
The backlog takes up only epochs below the state's. Usually the two are the same, so the next regular ranking came first. But no ranking waits for its trace, and on a loaded machine
the trace can be one behind. That epoch was then ranked at once. With no later ranking to rewind from, it took the state's own catalog, which held what the backup's last `Learn`
had merged. Only a regular ranking announces that, and the `restore` too. The same happened whenever the counters came from the clock, as after `crest hubs recover`.

**Fix.** The backlog waits while the ledger has no ranking of the state's epoch, which is only between a restore and the next regular ranking.

**Test.** `rounds.TestAfterARestoreNoRankingComesBeforeTheOneWithThePendingAnnouncements`. Without the fix its first ranking is of the lost epoch, and announces nothing.

**Cost.** Reports from before a restore are counted again up to one epoch later.
