# A burning shelter stayed "Water needed"

- **Found by** a model tester of a commander's shift.
- **It showed** so: Sixty reports of a fire joined 40 requests for water at one building, under their title.
- **Cause:** Any two kinds at a building joined if one was a need, and an event kept its kind until another had twice its reports.
- **Fix:** A hazard and a lack are two events unless a third kind is there. A hazard that comes to an event of needs is parted from it and gets its own ID, and an incident with needs is called by its hazard (`learn/hazards.go`).
- **Tests**, in `test/events`: `TestAHazardAtAShelterIsShownAsThatHazard`, `TestNeedsThatOutlastAnIncidentGetAnotherID`, and the property `TestEachPlainTroubleKeepsOneRowAndOneID`.
- **Cost:** A hazard and one lack that it caused take two rows.
- **Tried:** Parting every need from a hazard split a fire from its injured.
