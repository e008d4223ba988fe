# Reports that went back to a replaced disk counted for a new window

- **Found by** a model tester, with `copies_passed_home_count_anew`.
- **It showed** so: Nine reports of p0 were imported at p1, and p0's disk was replaced five epochs later. Their fire stayed in complete rankings for five epochs too long.
- **Cause:** The hub passes the copies home, where they age from their new save. Only a carrier followed `LapsesAt`.
- **Fix:** The first cloudlet tells the hub when such reports lapse. The rules then give their run to nobody, until it has left that cloudlet's window.
- **Tests:** `carrier.TestANewDiskTellsWhenAReportThatCameBackHasLapsed`, `custody.TestReportsThatCameHomeStopCountingWhenTheirFirstWindowEnds` and `ledger_test.TestFadedReportsCountNowhereAndHoldNoCloudletBack`.
- **Cost:** After a lost disk, the rules change in each epoch in which such reports lapse, and again a window later. Every cloudlet then reads its window again.
- **Still open,** as `copies-passed-home-count-anew`: Until they lapse, the reports have the value of new ones. If they are imported at their own cloudlet and no carrier ever had them, the hub does not ask about them, and they count for a whole window. `carrier.TestACountedReportThatComesBackToANewDiskKeepsItsAge` has the mark. A vote's age is its place in the log, so a late entry cannot be given an earlier age.

**Later.** The rules now give such reports their age, also after an import at their own cloudlet. See [carried-replica.md](../carried-replica.md).
