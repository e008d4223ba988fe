# An incident whose victims were reported first took two rows

- **Found by** the model tester `events2`.
- **It showed** so: Reports of injured people at a school, and then of its explosion, stayed two events. In the other order they were one.
- **Cause:** Every hazard that came to an event of needs was parted from it. The trapped were also taken for a lack, like water.
- **Fix:** Partly fixed. An event of the dead, trapped or evacuated takes in its hazard and is called by it, unless a ruling binds it. The injured and the missing still keep a row of their own if they come first.
- **Tests**, in `test/events`: `TestAnIncidentIsOneRowWhicheverOfItsPartsIsToldFirst`. `TestTheInjuredJoinAnIncidentThatIsToldOfAfterThem` is marked as a known bug.
- **Cost:** Such an event's kind changes under its ID.
- **Tried:** Doing so for medical reports gave the ID of a shelter that needs insulin to its fire. A report's features do not tell an injury from a lack of medicine.
