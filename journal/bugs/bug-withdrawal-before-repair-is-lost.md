# A withdrawal missed a report that awaited repair

**Found by** a model tester, with `withdrawal_before_repair_is_lost`. 34 of 200 withdrawn reports counted once they were mended.

**Cause.** The index lacked the damaged reports, so nothing linked the withdrawals to them.

**Fix.** A cloudlet that meets an unlinked correction after its target links the family again.

**Test.** `TestAWithdrawalReachesAReportThatARepairBringsBack`.

**Cost.** The report can count until the cloudlet has gone through its corrections, on its next link.
