# Reports that faded on the road counted again

**Found by** a model tester, with `slow_carry_counts_faded_reports`.

**Cause.** An export said only whether a report had lapsed by then.

**Fix.** A counted report's line has `lapses_at`, which the importing cloudlet compares with the hubs' time. One that does not know that time counts the report.

**Test.** `carrier.TestACountedReportLapsesWhileItsExportIsOnTheWay`.
