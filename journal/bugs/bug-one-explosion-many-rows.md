# One explosion took ten rows

- **Found by** a model tester of the events.
- **It showed** so: Ten people pinned "Explosion in Belle Rive" from home, and each got a row. So did twelve who told of a fire on a street beside its 30 witnesses.
- **Cause:** The fix for [an ID that another event took](bug-id-taken-by-other-event.md) let no town's or road's name join pins that lie apart.
- **Fix:** The name joins them if the kind is one that few households have, or if at least three lone pins with no other place outnumber the scenes (`oneInArea` in `learn/settings.go`). Households' troubles never join so.
- **Tests**, in `test/events`: `TestOneTroubleThatATownTellsOfFromHomeIsOneRow`, `TestASceneTakesThoseWhoTellOfItFromHome`, `TestHouseholdsThatPinThemselvesInOneTownStayApart`.
- **Cost:** Three fires with one report each, which name only one town or road, may share a row. One or two people who tell of a fire from home still get rows.
- **Tried:** Joining only lone pins left a second row where five homes lay near each other by chance.
