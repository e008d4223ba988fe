# Corrections lagged by tens of epochs

**Found by** a model tester's recorder, on seed 4801 with `--roam 0.1`, as 66 breaches of R2.

**How it showed.** That record was not kept. A second run had 13 breaches. Its logs show notes still being written, over 200 s after their corrections, when the run ended.

**Cause.** Claims, searches and verdicts had a sixteenth of each link. That is 750 bytes an epoch on the smallest budget, or about two families, and every search must pass each link. The load made several times as many.

**Wrong guess.** Most breaches named a retired cloudlet, but the recorder enrols each again on its own disk. One of the two had the smallest budget.

**Fix.** They have a quarter of the budget, and still a sixteenth of a daily cap. The same seed then kept R2: see [the runs](../recorder-runs.md).

**Test.** `matchmaker.TestTheSmallestBudgetCarriesSeveralPacketsOfClaimsInAnEpoch`.

**Cost.** Photos have less room while corrections queue. More than about ten roaming corrections an epoch still queue at a 12,000-byte link.
