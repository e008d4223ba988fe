# A flood stopped growing after a merge or keep-apart

**Found by.** A model tester of the rankings. A second model tester found that the parts of a split learnt no nickname.

**How it showed.** Two halves of a flood were merged, the water spread, and the true rank 1 had no row.

**Cause.** When one group held two events that a ruling kept evidence from merging, both were frozen. A merge pins its parts for ever, so that never
ended.

**Fix.** `shareOut` divides the group: each event keeps its own reports, and the rest go to the one that suits their kind, is open, and is nearest.
Each is then learnt like any other.

**Test.** `rulings.TestARuledFloodGoesOnGrowing` and `TestAPartOfASplitLearnsANickname`.

**Cost.** Ruled events change their entries as often as others, which takes downlink bytes.

**Tried and failed.** Nothing.
