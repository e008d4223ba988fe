# A revision lacked the moves of a cloudlet on a small budget

**Found by.** The simulator's seed 61, and once a real torture.

**How it showed.** p003, on 12,000 bytes, returned with four epochs and many calls to catch up on. It answered a past epoch's push, and was then asked for its moves. Thirty seconds later the revision went out without them.

**Cause.** The wait for moves was bounded by 30 s, or 2.5 s for the latest ranking, so that a cloudlet which never answers holds nothing up. A spent budget takes up to an epoch to refill. Tests with 10 s epochs could not show it.

**Fix.** The time for which a budget holds the answer back is not counted, up to the 24 epochs that a revision waits for any producer.

**Test.** `rounds.TestARevisionWaitsForMovesThatABudgetHoldsBack`.

**Cost.** A revision can wait for another cloudlet's budget. The next ranking does not: it still goes out after 4 s, and names the cloudlet in `moved_without`.
