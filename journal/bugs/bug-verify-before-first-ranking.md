# A quick test ended before there was a ranking to verify

**Found by.** CI.

**How it showed.** `outage.TestChangingItsPhotosOpensNoClosedCall` failed once, as `crest verify` found no ranking in the ledger.

**Cause.** Every test of that package ends with `crest verify`. One that waits only for calls can end before the first epoch is ranked.

**Fix.** The rig waits for a ranking first.

**Test.** Every test of the package.

**Cost.** None. The product was right.
