# A plea lost its only listed place

- **Found by** a model tester of the rulings.
- **It showed** so: "We are trapped. We never left Egret School" and "Man shot. Police not at Egret School yet" had no position.
- **Cause:** The fix for [the place called fine](bug-placed-at-the-other-place.md) dropped any place after "left" or "not at", whoever had left, and even the only one.
- **Fix:** `bearingOf` reads whose leaving or absence it is, and whether it is negated. A place that is called fine or was left yields only to another that the text offers.
- **Test:** `feature.TestAReportKeepsItsSceneBesideDenialsAndErrands`.
- **Cost:** "Heron Market is ok. We are trapped" lies at the market, as in 62bce8a.
