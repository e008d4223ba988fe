# A caller who mentions the water lost their pin and phone

Found by a model tester of the calls.

- **How it showed:** The row had no position or contact after "The water is still rising" with both.
- **Cause:** Any other hazard made a later word an aside, though it named no place.
- **Fix:** Only a word that names a place is an aside, and an aside's place and contact get a row of their own.
- **Test:** `alarm.TestWhatFindsACallerIsOnARow`, and `checkFound` in the seeded model.
- **Cost:** A caller's report of a fallen tree at an address is one more row.
