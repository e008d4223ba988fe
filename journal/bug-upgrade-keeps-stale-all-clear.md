# An open row keeps the marks that 62bce8a gave it

- **Found by** the model tester `calls6`.
- **It showed** so: A row stayed all clear over a later word that 62bce8a had dropped. A second correction of an old call got a row of its own.
- **Cause:** Those words lie behind the cursor, and old entries are replayed by the old rules.
- **Fix:** None yet, for lack of time.
- **Tests:** `alarm.TestAWordThatAnEarlierReleaseDroppedTakesAnAllClearOff`, marked as expected to fail.
- **Cost:** None.
