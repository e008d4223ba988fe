# A failover while most uplinks were down held a ranking for 11 to 21 s

- **Found by** a model tester of the core. The manual admitted 11.8 s.
- **It showed** so: The uplinks were cut and the leader killed just before an epoch's end.
- **Cause:** A new leader waited 10 s for half of the fleet, and 20 s for anyone, counted from its election.
- **Fix:** Those waits end 8 s after the epoch's end, if the hub has by then waited 5 s.
- **Tests:** `rounds.TestAFailoverInABlackoutHoldsNoRankingForTenSeconds`.
- **Cost:** A fleet that takes longer to return gets a partial ranking first, and then a revision.
