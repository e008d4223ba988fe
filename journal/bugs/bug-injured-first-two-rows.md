# An incident whose victims were reported first took two rows

- **Found by** a model tester of the events.
- **It showed** so: Reports of injured people at a school, and then of its explosion, stayed two events. In the other order they were one.
- **Cause:** Every hazard that came to an event of needs was parted from it. The trapped were also taken for a lack, like water.
- **Fix:** An event of the injured, dead, trapped, missing or evacuated takes in its hazard and is called by it, unless a ruling binds it. A medical event is one of the injured if most of its reports have a word for injury among their terms.
- **Tests**, in `test/events`: `TestAnIncidentIsOneRowWhicheverOfItsPartsIsToldFirst`, `TestTheInjuredJoinAnIncidentThatIsToldOfAfterThem`.
- **Cost:** Such an event's kind changes under its ID. Victims who are told of only as unconscious or the like still keep their own row.
- **Tried:** Doing so for all medical reports gave the ID of a shelter that needs insulin to its fire.
