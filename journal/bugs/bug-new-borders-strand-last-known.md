# New borders left a last known event in its old district

**Found by** a model tester, with `new_borders_strand_last_known`.

**Steps.** Use three cloudlets and two districts.

1. Save 30 reports of a fire in the west at p0, and cut p0's link once they are ranked.
2. Load borders that put the fire in the east.

**How it showed.** The incident moved to the east, but only the west's `last_known` had the fire. If the borders are loaded before the cut, the east's has it.

**Cause,** from reading the code. `silencedIn` keeps each event under the district whose ranking it left.

**Fix.** Each ranking first gives the events that it remembers their homes under the borders in force. A new district, or the first districts of all, take theirs from the region's list too.

**Test.** `rulings.TestALastKnownEventFollowsBordersAndUndos`, which mixes borders, outages, closings and undos.

**Cost.** A partial ranking looks up one home for each event of the ranking before.
