# The decisions of a removed hub never come home

- **Found by** a model tester, with `pleas/removed_hubs_decisions_never_come_home`.
- **It showed** so: A commander at a cut-off hub gave a call to Boat 3. The operator took that hub for dead, and removed it. When the line returned, the call stayed open at the others, with no owner.
- **Cause,** from the code: `hub.standIn` sends decisions home only once the hub is in touch with the majority, which a removed hub never is. No command carries them by hand.
- **Wrong guesses:** The test first waited for a provisional ranking, which a hub serves before it decides alone. It waits for a provisional row, as the script does.
- **Test:** `outage.TestTheDecisionsOfARemovedHubComeHome`.
- **Fix:** A hub that learns of its removal hands its decisions and calls to any other hub. They [lapse](../decisions-as-a-set.md) there, since a removed key must close no call.
- **A first fix failed** the script, though it passed the test: a hub that was still working alone never stopped to hand over. The test now has that case too.
- **Cost:** Its closings must be made again. A removed hub that never reaches the others still keeps its decisions.
