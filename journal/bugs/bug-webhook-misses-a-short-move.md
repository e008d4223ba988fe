# A webhook did not push a pin that moved by less than 1.5 km

- **Found by** the author of [the fix for corrected places](bug-webhook-misses-corrected-place.md), as its cost.
- **It showed** so: A house's pin was corrected by a few streets, and the receiver kept the old one.
- **Cause:** A key had the square of 1 km that a pin lay in. It was also each call's own pin, so a scene with two calls stayed known while its position moved.
- **Fix:** A told key ends with the scene's position, and stands while the pin is within 200 m of that, or 100 m without an address, or its own precision if that is more. So many short moves add up.
- **Rejected:** Smaller squares. A pin that wavers across an edge is pushed at each crossing.
- **Tests:** `api.TestAReceiversPinIsNeverFarFromTheScenes`, and two more cases in `TestASceneIsPushedAgainWhenItsPlaceIsCorrected`.
- **Cost:** A look at 3,000 pinned scenes took 8.4 CPU-ms, and 7.7 before. At 30,000 it took 130; the old code was not timed there. A scene is also pushed again when a better placed call moves it that far.

## A reopened call beside another's team

"Push a scene again when its pin moves, and a reopened call beside another's team" also pushed such a scene, once for each return, with the team at work as its `owner`. It passed a new test. But `TestEachSceneThatWantsATeamHasBeenPushedSinceItCameBack` had to be changed for it, since it broke the promise that a pushed scene is nobody's. A receiver that sends a boat for each push would send a second, often for a message of thanks. [The first attempt](../webhooks-rebuilt.md#a-reopened-scene-that-had-a-team) was undone for that too. "Push only the scenes that nobody has, as before" took it out, and gave the test its old form. The call is news on its scene, for the commanders and for the crew there. Pushing it needs a new type of push.
