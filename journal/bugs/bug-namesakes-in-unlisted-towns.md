# One building's name in two unlisted towns was one event

- **Found by** a model, while it worked on [street addresses](../street-addresses.md).
- **It showed** so: "Fire at First Baptist Church in Marisol" and the same "in Egret Hollow", without pins and at one cloudlet, were one row.
- **Cause:** What followed a building's own name was taken for a nickname, unless the gazetteer or pins showed it to be a town.
- **Fix:** `bySetting` also parts by a name that three reports give, and that is no building's.
- **Tests**, in `test/events`: `TestNamesakesInTwoUnlistedTownsAreTwoRows`, which failed without the fix, and `TestWhatFollowsABuildingsNameDoesNotPartIt`.
- **Cost:** One fire can get two rows if some give its quarter and all others its town. Of [the storms](../grouping-scores.md), one lost 0.0002 of F1.
