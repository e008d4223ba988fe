# Faded reports counted again after a carry

**Found by** a model tester, with `faded_reports_count_again`. A faded fire came back with all its reporters.

**Cause.** An export marked a report as lapsed up to two epochs after it had left the window.

**Fix.** The export uses the window's own edge.

**Test.** `TestACountedReportLapsesJustAsItLeavesTheWindow`.

**Cost.** None.
