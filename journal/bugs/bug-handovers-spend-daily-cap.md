# Each handover cost 1% of every daily cap

**Found by.** A model tester of the hubs

**How it showed.** After 31 handovers, cloudlets were missing for `budget` with most of their cap unspent.

**Cause.** A leader that handed over forfeited its leases, as if it had crashed.

**Fix.** It records that they are unused.

**Test.** `TestHandingTheLeadOverCostsNoneOfADailyCap`.

**Cost.** One more commit at a handover, in a fleet with a daily cap.

**Tried and failed.** Nothing.
