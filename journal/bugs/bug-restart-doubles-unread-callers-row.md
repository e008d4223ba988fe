# A restart gave a foreign text a second row

- **Found by** a model tester, with `restart_doubles_unread_callers_row.py`.
- **It showed** so: A phone wrote in German, and then "help". Its row was closed. Any restart added an open row.
- **Cause:** On a new link the hubs name the cloudlet's own callers, and the text travelled again as a caller's. Only that reading had a place's name, guessed from its capitals.
- **Fix:** Neither reading has the guess, and the hubs keep the first. A text that an earlier release delivered keeps the name that it had, since dropping it merged rows in an upgrade.
- **Test:** `alarm.TestAForeignTextThatTravelsAgainMakesNoSecondRow`.
