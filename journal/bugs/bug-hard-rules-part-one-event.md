# The rules that keep events apart parted five that are one

**Found by** a model tester who tried to break [those rules](../hard-rules-after-learning.md#what-the-rules-broke). 21001be6 has none of these faults.

| How it showed | Cause | Fix | Test, in `test/events` |
|---|---|---|---|
| A bridge that only evacuees still told of got a new ID | Reports from other towns were always a namesake's | They are the event's if they name its bridge or dam from within 30 km, or their cloudlet hears much of its town | `TestAnEventThatOnlyEvacueesStillTellOfKeepsItsID` |
| A shelter away from its cloudlet burnt twice | The hub could not tell that the witnesses say "the shelter" too | `Features.Wording` tells it, and `findShelters` joins them | `TestAShelterAwayFromItsCloudletBurnsOnce`, `TestTheCloudletsOwnShelterIsNotDrawnAtAnother` |
| One child at a chain store had a row for each teller | The hub could not tell "a child" from "my child" | [Tried and undone](../exceptions-to-the-hard-rules.md#the-passer-bys-rule-is-undone) | Open, as `one-child-in-many-rows` |
| A tanker's crash, fire and leak were three rows | Heavy unrelated kinds never joined | `areOfOneBlow` | `TestOneCrashWithSeveralTroublesIsOneRow`, `TestACrashTakesInNoFireBesideIt` |
| A later house fire counted for a market's | Bare reports joined the one fire that had pins | They do not if they follow half a window's silence | `TestALaterFiresBareReportsNeverCountForAnEndedFire` |

The first form of four of these [joined too much](../exceptions-to-the-hard-rules.md), which another model tester found within ten minutes.
