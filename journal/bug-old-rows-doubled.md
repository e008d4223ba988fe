# A changed copy of a row that 62bce8a imported is saved again

**Found by.** The model tester `clients10`.

**How it showed.** A row without an id counted twice, if 62bce8a had imported it and the new import added `--zone`, or a spreadsheet had turned its 0930 into 930.

**Cause.** That release's id is a hash of the time as it read it, and it read 0930 as a year. The search for copies compares times.

**Fix.** Open. An unchanged file adds nothing.

**Test.** `importer.TestARowWhoseClockAnEarlierReleaseMisreadIsKnownInASpreadsheetsCopy`, marked.

**Cost.** None.

**Tried and failed.** Nothing yet.
