# Two landmarks part a flood

- **Found by** a model tester, with `two_landmarks_part_a_flood`, on separate processes.
- **Steps:** Pin 120 reports of "Flooding in Belleville" in each of two quarters 1.3 km apart, and 60 between them. In each quarter, ten also name a school or a church.
- **It showed** so: With some draws of the pins there are two rows with one title, each of half the weight. There is one without the landmarks, and there was one at d2f32024.
- **Cause:** `learn/valleys.go` takes any names that three reports use, and ignores the name that both sides share.
- **Fix:** No valley parts two sides that each give a shared name more than twice as often as names of their own, if those are buildings or roads.
- **The first fix** took any own names for landmarks, and a hashtag for a place. A model tester's `hashtag_fuses_two_floods` showed two towns in one row. `TestATagOrACountyThatAllAddFusesNoFloods` holds that.
- **Tests**, in `test/events`: `TestTwoLandmarksPartNoFloodThatAllNameAlike`, and for the opposite case `TestTouchingFloodsThatAddTheirCountyHaveARowEach`.
- **Cost:** Touching floods whose reports mostly give only their county, and hardly ever their towns, are one row. None of [the storms](grouping-scores.md) changed.
