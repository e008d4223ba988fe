# A long ranking on demand dropped its proof

- **Found by** a model tester of the rankings.
- **It showed** so: Past about the top 90 of the daily case, an answer gave the regular ranking's last score as `unexamined`, and lighter events could be missing.
- **Cause:** To save a third of the time, no guards were weighed once the threshold was under a 500th of the unmatched weight.
- **Fix:** They are always weighed. If they cannot reach the threshold, the hub fetches every unmatched report, founds the events among them and counts again.
- **Tests:** `events.TestALongRankingOnDemandIsProved`, `central.TestALongAnswerLeavesNothingUnexamined`.
- **Cost:** One to three more round trips, and up to a second of each link. Three rankings of the daily case with `crest rank --top 100` took 56 s of CPU, against 34 s.
- **Still open:** The daily case has more unmatched reports than its links carry in a second, which is what a question may take from the regular rankings. There the bound fell from 7,425 to 2,269
  for a top 100 that ends at 1,699, and to 1,430 for a top 1,000 that ends at 165. `TestALongRankingSaysWhatItsLinksCouldNotCarry` is marked as a known bug.
- **No fix is possible at every load.** Where the last score is a few reports, an event may be one unmatched report at each of a few cloudlets. To rule that out is to show that their sets of places are disjoint,
  which takes bytes in proportion to the sets, however they are summed. The budgets are fixed and the reports are not, so past some load only a bound can be given.
  More time for a question would raise that load, at the regular rankings' expense; the daily case would then pass the 100,000 reports that a hub holds for one.
- **Tried and failed: finer guards.** With guards down to a 2,500th of the unmatched weight, the top 100 and 300 of three daily epochs (seed 7001) lost their `unexamined`, and gained nothing.
  They ended in `more` at the same score or a higher one: 4,008, 6,812 and 5,544 for the top 100, against 2,274, 5,074 and 5,544. The top 300 also filled all 64 places of `unresolved`.
  At that depth the bound is set by crowds of households that may be one flood or outage, which no guard decides.
