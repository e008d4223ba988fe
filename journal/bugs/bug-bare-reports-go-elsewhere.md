# Reports with no place counted for a place that they did not show

**Found by.** A model tester who tried to break [the fix that made them count](bug-bare-reports-count-for-nothing.md), and CI, which found the first. 21001be6 has none of these faults, since there such reports count for nothing.

| How it showed | Cause | Fix | Test, in `test/events` |
|---|---|---|---|
| Two hundred evacuees' troubles at home, of eight kinds, made seven rows at their shelter | Each kind was judged alone | A kind makes no event if three others at the cloudlet each have half as many bare reports | `TestOnlyATroubleThatStandsOutAtAShelterGetsARow`, and the older `TestUnplacedReportsMakeNoGiantEventAtTheirShelter` in `test` |
| An ended market fire lived for ever on a later house fire's reports, with its engine. A flood's ID and boat went to the next town's cloudlet | A group without pins was never of other ground within 12 km, so the event at the cloudlet inherited the ID | It inherits only from an event whose ground holds the cloudlet, or ends within 2 km of it for a flood or the like (`isOffGround`). Other reports that it takes are announced as a move | `TestAnEndedFireDoesNotLiveOnALaterFiresBareReports` |
| The house fire reopened the market after it was resolved | Closed reports still made the market the one event that fits | They draw no bare reports | `TestALaterFiresBareReportsDoNotReopenAResolvedOne` |
| A town's 90 flood reports counted for the next town, which six people had mentioned | Three placed reports could take any number of bare ones, from 12 km | An event over 5 km off takes no more than it has placed reports there | `TestAFewWhoTellOfTheNextTownGiveItNoTownsBareReports` |
| Evacuees' "our house is flooded" drew a flood in their dry host town | The event was put at the cloudlet whenever bare reports outnumbered those of other towns | It has no position if those are three, and a sixth as many. Dropping the row instead would hide a host town's own flood | `TestEvacueesBareReportsAreNotDrawnAtTheirShelter` |
| "The shelter smells of smoke from the fire" put a fire at the shelter | Any fire in the shelter's clause would do | Only words such as "is", "has" or "in" may stand between them | `TestAFireThatIsHeardOfInTheShelterIsNotDrawnThere` |

**Cost.** A real fire away from the cloudlet gets a new ID, with no owner, once only bare reports have told of it for a window. So does a flood that lies over 2 km from the cloudlet.
A host town's own flood has no position until somebody places it. A town with four troubles at once, and only bare reports of them, gets no row for those that do not stand out. [What stays open](../hard-rules-after-learning.md#what-the-rules-broke) is listed with the rules.
