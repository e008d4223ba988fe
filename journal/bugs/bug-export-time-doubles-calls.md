# A sheet's time of export makes its calls new

**Found by** a model tester, with `export_time_doubles_calls`.

**Steps.** Import a call whose only time is under `Exported` or `As of`, and close it. Import the same row with a later time there.

**How it showed.** The row was saved again, and a call was open. With the same time, nothing is added.

**Cause,** from reading the code. Since [the fix for later pleas](bug-later-plea-saved-before.md), `minuteIn` lets a time under an unknown name tell rows apart. The script passes before that fix.

**Fix.** A column that is named for the making of the file is a `status`. Going by a value that all rows share was rejected: a day's export has one date in all rows, and its pleas would be lost again. Under an unknown name the calls are still sent again, which is the safe side.

**Test:** `importer.TestTheTimeOfAnExportMakesNoNewCall`.
