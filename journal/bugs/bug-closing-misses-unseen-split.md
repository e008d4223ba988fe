# A closing left an unannounced part ranked

**Found by** a model tester, with `events/closing_misses_unseen_split`. 

**Cause.** As for [the unseen merge](bug-closing-takes-unseen-merge.md).

**Fix.** The same.

**Test.** `TestAClosingMeansTheEventThatItsAuthorSaw`.
