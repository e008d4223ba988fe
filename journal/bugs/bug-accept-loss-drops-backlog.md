# Accepting a loss dropped the backlog of reports that were intact

- **Found by** model testers of the operator's tools and the core.
- **It showed** so: A cloudlet was back from a long cut for one ranking, and was then rolled back by one report. After `accept-loss`, 30 intact reports of the cut never counted, and the status showed no backlog.
- **Cause:** The stretches that were still owed were kept only for a log with the same identity, and any loss gives a log a new one.
- **Fix:** The new mark keeps them aside. They are owed again as soon as a past ranking shows that this log was counted under the old mark. A log that never was is worked off whole, as before. A torture then showed a revision that only lost producers, for a stretch of a log from before an emptied disk. Such a stretch is now dropped when the cloudlet's cut shows that it has none of it. Another showed one for a stretch that had been counted while it was aside, so rankings now fill those too.
- **Tests:** `rounds.TestHeldUpReportsThatSurviveALossCountOnceItIsAccepted`, `TestADebtThatTheLogDoesNotHaveBringsNoRevision`.
- **Cost:** One field in a mark.
- **Tried:** keeping the stretches up to where the log says that it is inherited. A log that only ran beside another folder says nothing of that.
