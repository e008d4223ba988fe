# A second resolve was confirmed and closed nothing

**Found by.** A model tester of the rankings.

**How it showed.** Twenty reports came between two resolves in one epoch. The second got 200, and the twenty were ranked.

**Cause.** The ledger took it for a repeat.

**Fix.** A later closing is recorded. Log entries of the earlier format are decided as they were.

**Test.** `ledger.TestASecondClosingClosesTheReportsSinceTheFirst`.

**Cost.** A second commander who has not seen the first closing gets 409, and is asked to look again.

**Tried and failed.** Nothing.
