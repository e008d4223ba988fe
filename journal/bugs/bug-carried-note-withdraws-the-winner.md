# A carried note withdrew the version that had won

**Found by** a model tester, with `carried_note_withdraws_the_winner`. A correction was resent at a neighbour, which then imported the first cloudlet's export. No version counted.

**Cause.** The note that ends a losing version also named it by `id`, which the resent winner shares.

**Fix.** `family.VersionOf` gives a note only its target's origin, in the log and in claims.

**Test.** `TestACarriedNoteLeavesAResentCorrectionStanding`. The fix costs nothing.

**Not done.** The hubs still date a resent correction by its resending, so it can beat a later version (`late_retry_undoes_later_correction`). The untried remedy is to claim every version of a family, with its time and whether it is corrected, and to choose by first saves.
