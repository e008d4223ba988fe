# A mark-false hid a real fire after its reports had gone

**Found by** a model tester, with `mark_false_outlasts_its_reports`. 40 new reporters were in no complete ranking for four epochs. After an undone merge, a part of 5 had to outnumber the whole's 55.

**Cause.** The count of earlier reporters was kept for a window from the ruling, not from the reports, and for the whole.

**Fix.** With no cloudlet missing, that count holds only while a closed report is in the window, and only for the whole. A part goes by its own closed reporters.

**Test.** `TestAMarkFalseHoldsBackNothingOnceItsReportsAreGone` and `TestAPartThatWasMarkedFalseMustOutnumberOnlyItsOwnReporters`.
