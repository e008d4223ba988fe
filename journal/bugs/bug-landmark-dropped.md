# The form's landmark was dropped

**Found by.** A model tester of the form. Another found that "Attic" got a green receipt.

**How it showed.** With "Room 204" or "Oak Street" in the place box, a call had no position.

**Cause.** Any name beside the landmark was taken for another place, and a capital or a number made a name.

**Fix.** The landmark always gives the position, and the report keeps its own name. Rooms, flats, "apartment building" and what3words addresses are no names. A landmark that is a house loses its street's name in a call, as it does when decoded.

**Test.** `feature.TestTheFormsLandmarkIsNeverDropped`, `TestARoomOrASortOfBuildingIsNoName` and `TestALandmarkThatIsAHouseCrossesALink`.

**Cost.** One who picks the landmark where they stand, and names an unlisted place far off, puts the report at the landmark.

**Tried and failed.** As a listed place's position, the landmark left the event without one. As a pin of 250 m it joined two buildings. It is a pin of 500 m, which `central.TestReportsByOneLandmarkAreRankedThereAndKeepTheirOwnPlaces` checks.
