# Any missing cloudlet kept a mark-false in force

**Found by** a model tester, with `mark_false_outlasts_in_partial`. A real fire of 40 was hidden for four epochs, because a cloudlet that never had a report was down.

**Cause.** [The first fix](bug-mark-false-outlasts-its-reports.md) held only in complete rankings, which a large fleet seldom has.

**Fix.** The earlier count stands in only while one of the event's own witnesses is missing.

**Test.** `TestAMarkFalseHoldsBackNothingOnceItsReportsAreGone`, in its rounds with a cut.
