# Reports that were held before a `resolve` bring the event back

**Found by.** The model tester `core4`.

**How it showed.** Eight reports got a 202, the event was resolved, and the mirror returned. They then counted as new people's.

**Cause.** A held report keeps no time of arrival, and is stamped when it enters the log.

**Fix.** Open. It errs to the safe side, and no report is lost.

**Test.** `store.TestARulingsCutCoversTheReportsThatWereHeldBeforeIt`, marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** Nothing was built.
