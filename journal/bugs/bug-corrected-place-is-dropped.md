# A correction to a building in lower case kept the old place

- **Found by** a model tester, with `corrected_place_is_dropped`. The fix for gate codes had caused it.
- **It showed** so: "sorry i meant jefferson school" left the call at lincoln school.
- **Cause:** Every unlisted name in lower case was dropped, unless a preposition led up to it.
- **Fix:** A name stands if it ends with a sort of place, or begins with a foreign word for one.
- **Test:** `alarm.TestABuildingInLowerCaseIsAPlace`.
