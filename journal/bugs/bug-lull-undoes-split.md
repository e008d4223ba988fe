# A cut or a lull undid a split for good

**Found by.** A model tester of clients' records.

**How it showed.** Two fires at the ends of one market were split by position. One had no reports for a window. The other learnt their shared name,
and took all its reports from then on.

**Cause.** A split left two ordinary entries, and nothing kept its border. A name and a heavier event outweighed the pin.

**Fix.** The order keeps a `Border`: what the commander told the two apart by, and each side's middle and names at that time. It travels in the
scheme, and the matcher applies it to any report that would suit both. Keep-apart has one too, and so has a part that a later split takes from either
side.

**Test.** `rulings.TestNoLullOrCutUndoesASplit` and `TestAThirdPartStaysApartFromTheFirstTwo`.

**Cost.** One entry of the scheme for each border.

**Tried and failed.** Nothing was built, but forbidding each part to learn the other's names was rejected: it says nothing about a name that only
appears during the lull.
