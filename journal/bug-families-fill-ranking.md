# One listed bridge filled the ranking when families told of it from home

**Found by.** the model tester `wave3`

**How it showed.** Thirty homes of three senders gave 25 rows of one bridge, and none for a fire.

**Cause.** Senders who stand together were taken for the witnesses of a scene.

**Fix.** Where the gazetteer lists the name as one small place, many such knots are homes. For a place that is not listed the bug remains, as the
known issue `families-fill-ranking`.

**Test.** `TestAListedBridgeThatFamiliesTellOfFromHomeIsOneRow`.

**Cost.** Many true namesakes of one listed place in one town would be one row.

**Tried and failed.** The same rule for every kind, from four knots up. It fused house fires in a town named Breaux Bridge. So it holds only for
kinds of public trouble, from eight knots up, and a listed fire still has the bug.
