# A pinned plea counted for nothing beside a namesake

**Found by** a model tester, with `passer_by_joins_another_store`.

**How it showed.** Thirty pinned a rescue at one Dollar General. A boy who was trapped at another, 2 km off, had a call but no row. Without the store's name he had both.

**Cause.** Learning put his report in the crowd's group, but the matcher takes no plea from its pin. So he had no entry of his own, and matched none.

**Fix.** `partStrayPleas` gives such a plea its own group.

**Cost.** The districts of one lull in three show 0.6 points fewer of their leaders once, and one night's 0.35, since a wrongly pinned plea now has a row.

**Tests.** `events.TestALonePasserByAtAnotherStoreJoinsNoCrowd` and `TestPassersByAtOneChainInSeveralTownsShareNoRow`.

**What stays.** In a noisy region, linking can still leave such a plea as a stray, with no row.
