# A yes waited behind an import, and a dying call behind long reports

**Found by.** A model tester of the system's limits.

**How it showed.** Behind 200,000 reports, a yes to the question on danger took 47 s, and a new tick 0.9 s. Behind 240 reports of 32 KB, a call for a baby that was not breathing took 17 s.

**Cause.** The lookout, which reads the log from its end while the scan is behind, skipped every correction. It looked for newer reports only after each 200, however long they were.

**Fix.** It sends a correction that is graver than any call that it corrects, and looks up after 32 KB of text. The two now took 0.6 s and 0.5 s, in one run each on a loaded machine.

**Tests.** `alarm.TestACorrectionThatMakesAGraveCallDoesNotWaitForTheLogToBeRead`, `TestTheLookoutLooksUpBetweenLongReports`.

**Cost.** Among long reports, the lookout fetches a chunk again for each step. The hubs can get a correction before what it corrects, as they can from another cloudlet.

**Left.** A call with no tick and no sign of dying still waits for the scan.
