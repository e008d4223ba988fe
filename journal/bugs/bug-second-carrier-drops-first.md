# A second carrier put the first one's reports out of the rankings

**Found by** a model tester, with `second_carrier_drops_first`.

**Steps.** Use three cloudlets, epochs of 3 s and a window of 60.

1. Save 30 reports of a fire at p0, and import p0's export at p1.
2. Empty p0's folder, start it, and accept the loss. Save 40 reports of another fire there.
3. Export p0 again, retire it, and import that export at p2.

**How it showed.** All eight complete rankings that were read lacked the first fire. If both exports go to p1, they have both fires.

**Cause,** from reading the code. Only one carrier counts a cloudlet's reports. Once each has counted once, `custody.whoseTurn` stays with the one that has the most.

**Fix.** Sums add up only if each sender is in one of them, so the hub now brings a cloudlet's reports together. It fetches the copies that the counting cloudlet lacks from one that holds them, and passes them on as it does a bundle's.
They go to the first cloudlet if that has lost them, and else to its one carrier. Copies that have counted and faded stay behind. An errand that fails is started again after the next ranking, and meanwhile carriers take turns as before.

**Tests.** `custody.TestTwoCarriersOfDifferentReportsBothCount`, the model in `TestEveryReportCountsSomewhereAndThenFades`, and `carrier.TestParcelsHoldEachOrderedCopyOnce`.

**Cost.** An eighth of both links while copies move, so thousands of copies take several epochs on a thin link, and the old fault lasts until then. A copy that has moved has the age of its arrival, like any import.
Only one preview of each report follows it, and none on a budget under 48,000 bytes.

**While copies move.** A model's review found that rankings lacked one carrier's reports meanwhile, and still called themselves complete.
No ranking can be exact then. To count each sender once, the two carriers must find which senders they share, and to tell whether two sets of n meet takes about n bits, whatever the budget.
So the ledger marks the runs that wait, and each ranking that lacks them is partial and has `in_transit`.
`custody.TestACompleteRankingCountsEveryReportAndAllInOneLog` checks that against the model. Copies that an errand leaves behind, since they have faded, keep no ranking partial.
The cost is that `complete` can be false with nothing in `missing`, and that no revision completes such an epoch.

**Later.** The carrier that counts now keeps its turn until another has all that it counts, so nothing drops out. See [carried-replica.md](../carried-replica.md).
