# Five or six reports without pins joined a far namesake

- **Found by** a model checker, who saw that a test's sizes began above the bug.
- **It showed** so: Over 50 people tell of a fire at Heron Market at one cloudlet, and five or six at another, 40 to 100 km away. There was one row. From seven on there were two.
- **Cause:** Piecing charged each far report as a relative's, and the shared name outweighed up to six of those.
- **Fix:** Where only cloudlets place two pieces, three reports in a town of their own stay apart, unless this crowd is seen to tell from afar. Fringes had that rule already.
- **Test:** `events.TestUnpinnedNamesakesAtFarCloudletsAreTwoRows`, now from three reports up.
- **Cost:** Three relatives in one far town can make a second row for an event without pins, unless [they name its town](bug-three-evacuees-double-an-event.md). None of [the storms](../grouping-scores.md) changed.
