# An area's ranking was empty over half of a merged flood

**Found by.** Model testers of the rankings and clients' records.

**How it showed.** After a merge, the box around one stretch had all 350 reporters and the other none.

**Cause.** The filter looked only at the survivor's own shape.

**Fix.** A report lies where its own part does.

**Test.** `rulings.TestAnAreaHasItsPartOfAMergedFlood` and `TestAnAreaHasAllOfAMergedPartThatLiesInIt`. The judge now requires each pinned part of a merged event in its box.

**Cost.** Nothing measurable.

**Tried and failed.** Sharing the whole out by pins left a compact part's unpinned reports at the survivor.
