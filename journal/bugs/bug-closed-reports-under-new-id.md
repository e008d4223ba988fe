# Closed reports counted again under a new ID

**Found by.** A model tester of the rankings.

**How it showed.** A bridge and the road beside it were closed as one. Eight more reports of the road founded an event with 38 reporters.

**Cause.** A closing named an ID, and a report was closed only if it matched that ID now.

**Fix.** A closing remembers the highest ID of its time. A report from before it is matched among the events up to that ID (`Matcher.Place`), and is
closed if that gives the closed one. That entry may only grow while the window holds its reports. Learning edits no order any more.

**Test.** `rulings.TestClosedReportsCountUnderNoOtherID`, and the model test.

**Cost.** A report from before a closing in the window is matched twice.

**Tried and failed.** Nothing.
