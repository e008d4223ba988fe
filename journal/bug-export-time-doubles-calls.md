# A sheet's time of export makes its calls new

**Found by** a model tester, with `export_time_doubles_calls`. It is open.

**Steps.** Import a call whose only time is under `Exported` or `As of`, and close it. Import the same row with a later time there.

**How it showed.** The row was saved again, and a call was open. With the same time, nothing is added.

**Cause,** from reading the code. Since [the fix for later pleas](bug-later-plea-saved-before.md), `minuteIn` lets a time under an unknown name tell rows apart. The script passes before that fix.

**Test:** `importer.TestTheTimeOfAnExportMakesNoNewCall`.
