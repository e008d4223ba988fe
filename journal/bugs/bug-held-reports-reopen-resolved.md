# Reports that were held before a `resolve` brought the event back

**Found by.** A model tester of the core.

**How it showed.** Eight reports got a 202, the event was resolved, and the mirror returned. They then counted as new people's.

**Cause.** A held report kept no time of arrival, and was stamped when it entered the log.

**Fix.** Each held record has its time of arrival, by an uptime that runs on through reboots. The report is stamped so, but before no earlier report and no final cut.

**Test.** `store.TestARulingsCutCoversTheReportsThatWereHeldBeforeIt`, `TestARulingsCutCoversTheReportsThatWereHeldBeforeARestart`, `TestAStampIsLateOnlyByTheTimeThatTheMachineWasOff` and `TestAHeldReportPassesNoFinalCut`.

**Cost.** About 25 bytes for each held report. Reports that were held for longer than the window count only in revisions, and their events are announced as late.
The time for which the machine is off is not known: see [reboots](bug-reboots-reopen-resolved.md).

**Tried and failed.** Keeping the times in memory: a restart or a repair lost them.
