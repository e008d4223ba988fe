# If an earlier release missed two pleas of one sender, only the first is sent after the upgrade

- **Found by** a model tester, with `upgrade_drops_second_plea`.
- **Steps:** Under 2a105fa, send "I need help" and then "Help, fire at 12 Elm Street" from one phone. Upgrade.
- **It showed** so: The only row said "I need help" and had no address. No call was counted as waiting.
- **Cause,** from the code: `overlookedUpTo` takes every later plea of a sender for a repeat.
- **Wrong guesses:** That 2a105fa also misses "I need help at 12 Elm Street".
- **Fix:** All of such a sender's reports are sent. The earlier release saw no call among them, so none has travelled as a count.
- **Test:** `alarm.TestASecondPleaThatAnEarlierReaderPassedOverIsSent`.
- **Cost:** A missed plea's repeats travel too, once.
