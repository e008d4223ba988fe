# A correction left its report standing at a second cloudlet

**Found by** a model tester, with `withdrawal_leaves_resent_report`. [The design](../corrections-across-cloudlets.md) had admitted it, along with a carried copy that never hears of its original's withdrawal.

**Cause.** A cloudlet that has a correction's target told nobody.

**Fix.** It now tells the hub of each report that it has seen replaced, and the hub tells the fleet. A cloudlet that has the same report, with the same words, withdraws it with an ordinary note. A new leader asks again for two windows' worth.

**Tests.** `strays.TestACorrectionEndsItsReportWhereverThatWasSentOrCarried` and `matchmaker.TestEachCloudletHearsTheOthersLatestEndingsOnce`. The fleet's property tests now spread these endings at random.

**Cost.** About 40 bytes on each link for a correction, and at most 2 KB each way in an epoch.

**What is left.** A link carries 48 endings in an epoch, and the hub keeps 1,024. A fleet that goes on correcting faster than that drops the oldest: telling all would take more than the whole byte target at the daily load.
A report that is resent elsewhere and never corrected counts at both cloudlets, as any phone does that uses two.
