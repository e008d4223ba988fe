# A cloudlet that lost its gazetteer was counted without it

**Found by.** A model tester of the operator's tools.

**How it showed.** After a new disk, one fire was two events until the gazetteer had crossed the link again.

**Cause.** The hub counted each cloudlet by the best vocabulary that it held, as it must while a new one spreads.

**Fix.** A cloudlet's mark notes that it has held a later vocabulary. If it comes with only its first, it is missing until the newest has arrived. Its calls go through meanwhile.

**Test.** `rounds.TestACloudletThatLostItsGazetteerIsNotCountedWithoutIt`.

**Cost.** Rankings are partial for as long as the gazetteer takes on that link, which for a large one on a small budget is hours. A mirror avoids that.

**Tried and failed.** Leaving out every cloudlet that lacks the newest vocabulary was rejected: each new gazetteer would empty the ranking.
