# Two corrections of one report both counted

**Found by.** A model tester, by reading.

**How it showed.** A report that was corrected twice by its first number kept both corrections.

**Cause.** A correction replaced only the report that it named.

**Fix.** Of an original and all that descend from it, only the newest stands.

**Test.** `tally.TestOnlyItsSenderEndsAVote`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
