# A restore soon after an accepted loss left reports uncounted for good

**Found by** the torture, with seed 54006. 63 reports were in no ranking, and the hubs' backlog was empty.

**Cause.** When a loss is accepted, a cloudlet's uncounted stretches are set aside. They are owed again once the hub finds that the log is what is left of the counted one.
That happened between a backup and its restore. The restore took the owed stretches from the backup, but those set aside from the hubs' last word. The stretch was in neither.

**Fix.** Both come from the backup. Reading showed a second way: if the loss was accepted after the backup, the new log's reports below the backup's cut passed for counted. They are now owed from where the logs part.

**Not covered.** That second way remains if the new log is known to share just as much with the old one as at the acceptance before, such as nothing.

**Test.** `ledger.TestARestoreForgetsNoReportThatWasOwedAroundAnAcceptedLoss`.

**Cost.** None.
