# A ranking on demand went by later places, and by today's budget

- **Found by** a model tester (`on_demand_reads_by_later_places`, `on_demand_goes_by_todays_budget`).
- **It showed** so: A request that spanned an epoch's end ranked a fire that only a later `add-place` had put in its area, and listed a healthy cloudlet as `late`. After `crest fleet set`, a complete answer lacked 8 of the 100 rows of `crest rank`.
- **Cause:** A request must repeat its ranking's inputs, but two were looked up anew. An attempt that started again chose each cloudlet's vocabulary afresh, and a delivery could take the request's own away, which is what made it start again. Samples were sized by the fleet's present budgets.
- **Fix:** A request takes both from its ranking's step. A delivery waits for a running request, and a producer that cannot read as ranked is left out.
- **Tests:** `rounds.TestARequestKeepsToItsRankingsWords`, `TestARequestSamplesByItsRankingsBudgets`.
- **Cost:** A second new vocabulary can wait a few seconds. After a budget is lowered, a request may list that cloudlet under `budget` until the next ranking.
