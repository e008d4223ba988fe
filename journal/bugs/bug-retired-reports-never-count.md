# Reports from just before or during a retirement never counted

- **Found by** model testers of clients' records and the operator's tools.
- **It showed** so: A cloudlet was enrolled again after more than a window. Its 30 reports were in no ranking, and the backlog was empty.
- **Cause:** Only an epoch's own fleet could be counted, and a gap that no epoch could take was deleted.
- **Fix:** A revision may add a cloudlet that has joined the fleet since. A gap goes only when its reports have counted, so the status shows any other.
- **Tests:** `rounds.TestReportsSavedOutOfTheFleetCountOnceItIsBack`, `TestADebtThatCannotBePlacedIsKept`, `outage.TestReportsSavedWhileRetiredCountAfterEnrolling`. The torture's judge requires it too.
- **Cost:** A complete ranking can get a revision with one more producer. Reports that were also imported elsewhere count at both.
