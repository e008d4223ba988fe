# Some of over 100 repeats counted twice after a carry

- **Found by** a model's reading of [the fix for repeats](bug-witness-counts-twice.md).
- **It showed** so: A device sent one plea 128 times. Two of those were carried to a neighbour, and the row counted 130 calls.
- **Cause:** A fold of over 100 repeats names none of them, since the names would not fit the least budget.
- **Fix:** Repeats never overtake each other, so a carried repeat adds nothing once its own cloudlet has sent a later one. A carrier always names its repeats, in folds of 100.
- **Rejected:** Folds of 100 at every cloudlet. On a full link, one looping phone would then fill the line that a call centre's pleas wait in.
- **Test:** `alarm.TestCarryingSomeOfOverAHundredRepeatsCountsNoneTwice`, with seeded overlaps.
- **Cost:** Nothing at a device's own cloudlet. A carried flood takes a byte for each repeat, and a call for each hundred.
