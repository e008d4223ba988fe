# A split that waited was listed as lapsed

**Found by.** Model testers of the rankings and clients' records.

**How it showed.** It stayed lapsed after it was carried out, and a repeat was recorded as a new ruling.

**Cause.** The list went by the last announcement with a note, and none followed a wait that ended well.

**Fix.** The list asks the catalog whether the ruling has an order or waits, and the end of a wait is announced.

**Test.** `ledger.TestASplitThatWaitsIsNotLapsed`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
