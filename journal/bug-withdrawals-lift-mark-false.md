# A false event returned when its reporters withdrew

**Found by** a model tester, with `withdrawals_lift_mark_false`.

**Steps.** Use three cloudlets and a long window.

1. Save 30 reports of a fire at p0, and mark it false.
2. Save two more at p1.
3. Withdraw the first 30.

**How it showed.** The fire was ranked with two reporters, and the ruling lapsed. It stays out if the 30 write "False alarm", and at 2a105fa.

**Cause,** from reading the code. A corrected ballot is not in `Sum.Closed`, and `earlierReporters` takes a sum of zero to mean that the earlier reports have faded.

**Open.** It has no fix or Go test yet.
