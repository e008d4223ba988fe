# Reports that were held before a `resolve` bring the event back

**Found by.** The model tester `core4`.

**How it showed.** Eight reports got a 202, the event was resolved, and the mirror returned. They then counted as new people's.

**Cause.** A held report keeps no time of arrival, and is stamped when it enters the log.

**Fix.** Partly fixed. The store notes when each came, and stamps it so, but before no earlier report and no final cut. It keeps those times in memory, so
after a restart or a repair the reports count from then.

**Test.** `store.TestARulingsCutCoversTheReportsThatWereHeldBeforeIt` and `TestAHeldReportPassesNoFinalCut`. On real processes the event came back before the fix, and not
after. `TestARulingsCutCoversTheReportsThatWereHeldBeforeARestart` is marked as a known bug.

**Cost.** Reports that were held for longer than the window count only in revisions, and their events are announced as late.

**Not built.** A time in each held record. It would help only where the process restarts and the machine does not, since a holding cloudlet has only its uptime.
