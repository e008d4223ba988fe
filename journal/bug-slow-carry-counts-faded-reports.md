# Reports that faded while being carried counted again

**Found by** a model tester, with `slow_carry_counts_faded_reports`.

**Steps.** Use three cloudlets, epochs of 3 s and a window of 4.

1. Save 30 reports of a fire at p0, and let three rankings count them.
2. Cut p0's link, and export its reports at once.
3. Import the export at p1 two windows later.

**How it showed.** The fire returned with its first score, for a whole window. An export that is taken just before the import brings nothing back.

**Cause,** from reading the code. The export decides `lapsed`. A line that is still in the window does not say that it has counted.

**Open.** It has no fix or Go test yet.
