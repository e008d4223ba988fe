# A late copy counts although its correction was withdrawn

- **Found by** a model tester, with `withdrawn_after_correction.py`, on real processes.
- **It shows** so: Five people report a fire at p0, which is exported. They correct their reports, and then withdraw the corrections. p0 dies, and the export is imported at p1. The fire is ranked with five reporters. If they withdraw without correcting first, it is not ranked.
- **Cause:** The ending of the first version is not `Withdrawn`, so its copy waits for a correction that only the dead cloudlet has. `endingsOf` does not follow it to the ending of the correction.
- **Fix:** None.
- **Test:** `strays.TestALateCopyOfAReportThatWasCorrectedAndThenWithdrawnDoesNotCount`, marked `late-copy-outlives-withdrawn-correction`.

**Later.** A cloudlet that has a chain of corrections ending in a withdrawal announces each of its versions as withdrawn (`strays.TestNoLateCopyOfACorrectedAndThenWithdrawnReportCounts`). That costs about 40 bytes a version on each link.
