# Some of over 100 repeats count twice after a carry

- **Found by** a model's reading of [the fix for repeats](bug-witness-counts-twice.md).
- **It shows** so: A device sends one plea 128 times. Two of those are carried to a neighbour, and the row counts 130 calls.
- **Cause:** A fold of over 100 repeats names none of them, since the names would not fit the least budget.
- **Test:** `alarm.TestCarryingSomeOfOverAHundredRepeatsCountsNoneTwice`, marked as open. Its control has 100 repeats. A first version carried all 128, and the count was right.
- **Fix:** None was tried.
