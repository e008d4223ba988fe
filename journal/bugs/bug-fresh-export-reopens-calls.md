# A fresh export reopens closed calls

**Found by** a model tester, with `fresh_export_reopens_calls`.

**Steps.** Import a call and close it. Import it again with a later `EditDate` or `Elapsed`. In a file without times, rewrite `DOB` from 1941-03-05 to 3/5/1941 instead.

**How it showed.** The call was open again, and counted twice. With the cell unchanged, nothing is added.

**Cause,** from reading the code. The new `report.isCorrected` takes any changed figure for a correction. The new `minuteIn` lets a date of birth tell rows apart, but not in both spellings.

**Test:** `importer.TestACellThatAProgramChangesMakesNoNewCall`.

**Fix.** A date with a clock that replaces another is no note, an `Elapsed` is a status, and an ISO date no longer passes for a phone number. A changed deadline with a date and a clock is therefore not sent.
