# A correction with "only" lowered the number of people

**Found by** a model tester, with `only_shrinks_count`.

**Steps.** Correct "40 residents are trapped at 12 Oak Street" with "Only one of us can swim".

**How it showed.** The row had 2 people. It is older than the change to kin rows.

**Cause,** from reading the code. `rewrites` takes any "only" to mean that the call is told anew.

**Fixed,** as [this entry](bug-correction-we-shrinks-count.md) tells. `alarm.TestACorrectionAboutOnlyOneOfThemKeepsTheCount` shows it.
