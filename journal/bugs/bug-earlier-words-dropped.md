# Only eight earlier messages went with a call

A model tester found it with `pleas/earlier_words_dropped`. An address that was followed by eight remarks and a plea reached no row.

**Cause.** A table in memory kept eight messages of each device.

**Fix.** The [history](bug-restart-marks-trapped-family-safe.md) replaces that table. The last eight go ahead of the call and the rest behind it, and the cursor waits for them.

**Test.** `TestACallTakesAlongAllThatLedUpToIt`.

**Cost.** All of a caller's last five minutes travel. Past sixteen messages they share the floods' twelfth of the budget.
