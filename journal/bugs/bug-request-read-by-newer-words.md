# A ranking on demand was read by newer words than its ranking

**Found by** the simulator: one of 330 random scenarios with long leads, closings, a new gazetteer and requests during the lead. It differed from the central count only in its `Q-` IDs.

**Cause.** A cloudlet is asked by another vocabulary if the hub has not indexed the epoch's own. A step records that, and a ranking on demand has no record.
A leader that starts after the next epoch's `Learn` has indexed only the new vocabulary. So an area showed an event of 30 reporters at a place that the ranking it named did not know.
The same would hold for a cloudlet that was behind when it was ranked, and has called again since.

**Fix.** A request takes each producer's vocabulary from its ranking's step, waits until those are indexed, and asks by them. A cloudlet that no longer has its own is named as missing.

**Wrong guess.** The first test had the failover before that `Learn`, and passed: a new leader indexes the vocabulary of the last step.

Test: `sim.TestARequestReadsByTheWordsOfItsRankingAfterAFailover`.
