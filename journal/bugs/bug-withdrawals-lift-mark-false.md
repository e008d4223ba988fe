# A false event returned when its reporters withdrew

**Found by** a model tester, with `withdrawals_lift_mark_false`.

**Steps.** Use three cloudlets and a long window.

1. Save 30 reports of a fire at p0, and mark it false.
2. Save two more at p1.
3. Withdraw the first 30.

**How it showed.** The fire was ranked with two reporters, and the ruling lapsed. It stays out if the 30 write "False alarm", and at 2a105fa.

**Cause,** from reading the code. A corrected ballot is not in `Sum.Closed`, and `earlierReporters` takes a sum of zero to mean that the earlier reports have faded.

**Fix.** A report that stood at the ruling counts among the earlier ones for as long as it is in the window, whatever its sender says later.

**Also found** by the property test: an event forgets a cloudlet whose reports have all ended. If that cloudlet then went missing, nothing stood in for its reporters. A mark-false now keeps its event's witnesses for a window.

**Tests.** `rulings.TestOnlyALargerCrowdLiftsAMarkFalse`, and `TestNobodyMustOutnumberThoseWhoWithdrewBeforeTheMarkFalse` for the other side.

**Cost.** One map entry for each correction in a count, and up to 12 cloudlets' IDs for each part of a recent mark-false.
