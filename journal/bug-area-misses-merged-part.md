# An area's ranking was empty over half of a merged flood

**Found by.** The model testers `ranking` and `history`.

**How it showed.** After a merge, the box around one stretch had all 350 reporters and the other none.

**Cause.** The filter looked only at the survivor's own shape.

**Fix.** It uses the ground of all the parts.

**Test.** `rulings.TestAnAreaHasItsPartOfAMergedFlood`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
