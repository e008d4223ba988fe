# One cloudlet's loss undid withdrawals at another

**Found by** a model tester, with `withdrawal_undone_by_other_cloudlets_loss`. Ten withdrawn reports counted again after a rollback.

**Cause.** The rollback took the first cloudlet's notes along, and settled corrections were never claimed again.

**Fix.** The hubs tell every cloudlet the number of accepted losses. When that changes, a cloudlet claims its corrections of absent reports again.

**Test.** `TestACorrectionOutlastsTheLossOfItsNote`.

**Cost.** Those claims, within the corrections' share of each budget. A cloudlet keeps one name in memory for each.
