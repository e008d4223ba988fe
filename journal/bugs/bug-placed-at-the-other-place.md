# A report lay at the place that it called fine

**Found by.** A model tester of the connectors.

**How it showed.** "Heron Market is ok. Fire at Egret School" was placed at the market.

**Cause.** Of listed places of one size, the first won.

**Fix.** `putSceneFirst` drops a place that is ruled out, and prefers the one in the trouble's clause.

**Test.** `feature.TestAReportIsWhereItsTroubleIs`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
