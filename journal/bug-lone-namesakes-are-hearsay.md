# Lone fires that name one landmark are one row

- **Found by** a model, while it tested the fix for [scenes taken for hearsay](bug-scenes-taken-for-hearsay.md).
- **It shows** so: Four people, 2 km apart, each pin "House on fire in Breaux Bridge". They are one row of four reporters.
- **No fix is possible.** In one history four houses burn, each with one witness. In another one house burns, and four people tell of it from home. Texts, pins, times and
  cloudlets are the same, and the first needs four rows and the second one. One row is kept, since the brief's own case is one event that is told of from all over,
  and four rows of one reporter each would hide that event from any full ranking. No report is left out of the row.
- **What could be told apart is fixed:** Senders who are themselves in danger ("We are trapped in Breaux Bridge") keep their pins and their rows, and so does any fire with two witnesses.
- **Tests:** `TestLoneFiresInATownWithAFacilitysWordHaveARowEach` is marked as a known bug. `TestScenesAreNotTakenForFamiliesAtHome` has the rest.
