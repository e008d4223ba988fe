# A corrected house number dropped all urgency

A model tester found it, with the script `pleas/correction_drops_urgency`. Urgency fell from 159 to 0.

**Cause.** Only messages that stood had any weight.

**Fix.** A replaced message keeps its weight while its corrections leave the danger and name no sign of their own.

**Test.** `calls.TestOnlyACorrectionThatTellsOfLessLowersUrgency`.

**Cost.** Nothing measurable.
