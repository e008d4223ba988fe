# Earlier reporters are new at a carrier

**Found by** a model tester, with `carry_lifts_resolve`.

**Steps.** Resolve a fire. A window later its reporters report it again, and it stays out. Carry their cloudlet's export to another, and the fire is back.

**Cause.** The carrier's census lacks them, and their closed reports have lapsed, so its window has no trace of those.

**Failed attempt.** "Try keeping lapsed copies as votes that score nothing" kept the fire out. But lapsed copies then entered the samples, and founded events (`rulings.TestLapsedCopiesTeachNothing`).
To leave them out of the samples would not do either: a hub counts a small cloudlet from its whole sample, and would then differ from the cloudlet.

**Test:** `rulings.TestEarlierReportersAreNotNewAtACarrier`, marked as open.

**Later.** A census now gains the reports that are carried in. See [census-of-carried-reports.md](../census-of-carried-reports.md).
