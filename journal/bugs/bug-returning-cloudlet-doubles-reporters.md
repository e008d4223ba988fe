# A returning cloudlet doubled its reporters

**Found by** a model tester, with `returning_cloudlet_doubles_reporters`. Twelve phones were 24 reporters in a complete ranking.

**Cause.** Carried reports go home only from the next open epoch. Meanwhile the copies counted at the carrier, and the same phones' later reports at home.

**Fix.** The rounds hold back a cloudlet that was unreachable while the next ranking would count its reports at a carrier. The epoch's revision then has the cloudlet, and no copies.

**Test.** `rounds.TestAReturningCloudletCountsOnlyOnceItsCarriedReportsAreItsOwn`, `ledger.TestACloudletIsReturningUntilTheNextRankingCountsNoCopies`.

**Cost.** That epoch is partial at first. The wait ends after 30 s and two epochs. A cloudlet that was missing for another reason is not held back.
