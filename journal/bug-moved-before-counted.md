# A moved cloudlet takes its last reports' event along

**Found by.** The model tester `operator4`.

**How it showed.** A cloudlet was switched off within an epoch, moved and enrolled with its new site. The event of that epoch's reports went 18 km
with it. So did all its events after a restore from before a move.

**Cause.** The former site ends at the cut that the hub knew at the enrolment, and a restore kept no former site.

**Fix.** A restore keeps the former site for the reports that the backup had counted. The rest is open: the true cut is known only when the cloudlet
returns, and rules cannot yet wait for it.

**Test.** `ledger.TestARestoreKeepsAMovedCloudletsFormerSite`; `TestReportsThatNoRankingHadCountedAtAMoveKeepTheirSite`, marked as a known bug.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
