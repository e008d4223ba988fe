# Lone fires that name one landmark are one row

- **Found by** a model, while it tested the fix for [scenes taken for hearsay](bug-scenes-taken-for-hearsay.md).
- **It showed** so: Four people, 2 km apart, each pinned "House on fire in Breaux Bridge". They were one row of four reporters. So were four in any listed town.
- **Cause:** A name with a landmark's word was taken for that landmark, and the pins for the homes of people who had heard of it. Without such a word, the pins made one wide group.
- **Fix:** The reader notes a name that is worded as a town: a house is in it, or anything is in what would be a bridge or a levee. Such pins are no hearsay, and stay apart unless their trouble is public or covers ground.
- **Tests**, in `test/events`: `TestLoneFiresInATownWithAFacilitysWordHaveARowEach`, `TestAFireWithManyWitnessesTakesNoOtherHouseInItsTown`, `TestALandmarkThatATroubleIsInIsNoTown`.
- **The first fix** counted a house anywhere before the name, and so split "From my house I see a fire in Heron Market". Beside a well-witnessed fire it left the lone ones `unresolved`.
- **Cost:** A byte for each such vote on a link. One house fire that many tell of from home, giving only its town, gets a row for each of them.
- **No fix is possible for the rest.** Four people each pin "Fire at the Dollar General store". In one history four stores burn, each with one witness. In another one burns, and four people tell of it from home.
  Texts, pins, times and cloudlets are the same, and the first needs four rows and the second one. One row is kept, since the brief's own case is one event that is told of from all over,
  and four rows of one reporter each would hide that event from any full ranking. No report is left out of the row. `TestLoneFiresAtNamesakesHaveARowEach` is marked as a known bug.
- **A second attempt** took up to seven scattered pins that name one building for namesakes, unless the trouble is public or the name an address. The four fires were still one row, now drawn wide:
  the mixture joins them by their common name. Eight light worlds went from 20.82 events shown once to 20.79, and 16 others did not change. It was not kept.
