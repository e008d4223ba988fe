# Casualties counted in a row titled "Water needed"

- **Found by** a model, which scored generated storms. In `reserve` 52104, casualties and a burst main at one church shared a row for two epochs, and under 2a105fa for one.
- **Cause:** Needs at one building may be one incident, and the commonest gave the title. Injuries, deaths and rescues counted as needs like any other.
- **Fix:** `wouldHideCasualties` keeps a group of the hurt, the trapped or the dead apart from that of a lack, in the mixture, in adoption and among fringes.
- **A first form** did so beside a hazard too, and split the flooded nursing home of `learn.TestScenarios`. A hazard that titles either group now lets them join.
- **Test:** `events.TestCasualtiesAreInNoRowThatALackTitles`. All 48 scenes failed without the fix.
- **Scores:** That seed lacks no top-3 event. Of [the storms](../grouping-scores.md), two gained in events shown once, and one lost 0.08.
- **Cost:** A shelter with injured people and no water has two rows.
