# Flats without "apt" shared a row

- **Found by** a model tester of the clients.
- **It showed** so: One device's calls for "400 Gulf Road, 3B" and "7C", or for two floors, buildings or ZIP codes, were one row.
- **Cause:** An equal house was a sure sign, and only a unit after a keyword told against it.
- **Fix:** Two calls at one house join only if the other words of their places, and the numbers, ordinals and lone capitals of their texts, are the same.
- **Tests:** `alarm.TestAnythingAfterTheHouseTellsHouseholdsApart`.
- **Cost:** "4 of us" and then "3 kids" at one address are two rows.
