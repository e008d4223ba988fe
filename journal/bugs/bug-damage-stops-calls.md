# One damaged report stopped all later calls

A model tester found it with `saving/damage_stops_calls`. While the repair waited, a new plea got 201 and never left.

**Cause.** The scan tried the damaged stretch for ever. The list of reports to read again also stopped at its first failure.

**Fix.** The scan halves a failing stretch until it has the damaged reports alone, and goes on. The cursor stays before them. A known caller's words travel meanwhile, but end nothing. Others' words are judged again after the repair.

**Test.** `TestADamagedReportHoldsUpNoCallAndFollowsOnceMended`.

**Cost.** Until the repair, the reports behind the damage are read again at each retry.
