# Five or six reports without pins join a far namesake

- **Found by** a model checker, who saw that a test's sizes began above the bug. It is open, and no fix was tried.
- **It showed** so: Over 50 people tell of a fire at Heron Market at one cloudlet, and five or six at another, 40 to 100 km away. There is one row. From seven on there are two.
- **Cause:** Not traced.
- **Test:** `events.TestFiveOrSixUnpinnedFarFromANamesakeHaveTheirRow`, marked `few-unpinned-join-a-namesake`.
