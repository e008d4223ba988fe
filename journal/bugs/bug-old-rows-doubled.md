# A changed copy of a row that 62bce8a imported was saved again

**Found by.** A model tester of the clients.

**How it showed.** A row without an id counted twice, if 62bce8a had imported it and the new import added `--zone`, or a spreadsheet had turned its 0930 into 930.

**Cause.** That release's id is a hash of the time as it read it, and it read 0930 as a year. The search for copies had the time in its key.

**Fix.** The key leaves the time out, and the import compares it (`importer/copies.go`). The same clock in no zone, or the same number, is the same row.
A time that differs by a zone's offset, or by day and month, may be a second report, so that row waits for `--twins`.

**Tests.** `importer.TestARowWhoseClockAnEarlierReleaseMisreadIsKnownInASpreadsheetsCopy`, `TestNoChangeOfZoneDoublesAnOldRow`, and the others in `copies_test.go`.

**Cost.** A new row waits for the flag if an earlier release saved the same words, sender and place a whole number of quarter hours away, within 14 hours. Cloudlets list more rows in answer to the search.
