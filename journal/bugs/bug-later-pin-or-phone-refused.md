# A lone caller's later pin or phone was taken for another household's

Found by a model tester of the calls.

- **How it showed:** A landmark, a number typed without dashes, a fix after a mast's, or a new number never reached the row.
- **Cause:** Each counted as a difference, and a difference voided the whole message.
- **Fix:** Contacts are compared by their letters and digits, a rough fix may be off by three times its error, and a landmark with an own pin is no other place. What still differs gets a row of its own.
- **Test:** `alarm.TestWhatFindsACallerIsOnARow`.
- **Cost:** A new number is one more row.
