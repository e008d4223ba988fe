# The form lost track of a report whose first version it lacked

- **Found by** a model tester, in plain use. Ana reported an outage, an operation began, and she corrected the report into a plea.
- **It showed** so: "Check for an answer" showed no call and no answer, and the address for photos gave 503. The same happened after a correction at another station.
- **Cause:** A form's versions were looked up from the first, which the ended operation hides.
- **Considered:** Looking up all 100 possible versions. Every new report would pay for that.
- **Fix:** A form's note says at which version it resumed, and the lookup goes on from there.
- **Test:** `intake.TestAFormIsFollowedAtAStationThatLacksItsFirstVersion`.
- **Left:** After a switch, the receipt still says that the earlier report is not at this station.
