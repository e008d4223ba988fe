# An accepted rollback brought a revision that only lost reports

**Found by.** A torture.

**How it showed.** A cloudlet was rolled back and lost its witness. After `accept-loss`, an epoch got a revision whose one change was a shorter cut.

**Cause.** The fix for clones revises an epoch wherever the kept log shows another hash, unless it says that it is damaged. This one did not know that it was.

**Fix.** A log notes how far it reached when it lost reports, or started with a new or copied witness, and its hello says so. It is believed up to there, and no further: what it saved later counts even where a twin was counted in its place.

**Test.** `rounds.TestALogThatLostItsWitnessInARollbackBringsNoRevision`, `TestACopyIsBelievedOnlyForWhatItInherited`; `store.TestALogKnowsHowMuchOfItMayBeTheStartOfAnother`. The torture has lost its excuse.

**Cost.** If a clone was counted, and the original is then moved without its witness before the loss is accepted, what it saved in those epochs gets no revision.

**Tried and failed.** No fix is possible after an image of the disk's blocks (`rounds.TestARolledBackLogBringsNoRevision`). The hub knows hashes only at cuts. An image from within an epoch shows a lower cut there and an unknown hash, and so does an original that a clone stood in for. Neither cloudlet knows of anything amiss. The second has confirmed reports that no ranking has counted, so the epoch is revised in both cases.

**Later.** "No fix is possible" held only for hashes at cuts. [A chain of starts](../forks-of-a-history.md) gives the last seq that the two logs share, and no epoch is revised for reports up to there.
`rounds.TestARolledBackLogBringsNoRevision` now passes, and checks that a clone which saved a report in that epoch still gets its revision.
