# A row that 2a105fa garbled stands beside its right reading

**Found by** `importer.TestNoRowCountsTwiceThatTheFourthReleaseSaved`, which imports each file over what 2a105fa saved of it.

**Cause.** An earlier report is known as a row's if all that it says comes from that row. A garbled report has words of several rows.

**Fix for stray quotes.** The swollen report still has its first row's sender and time, and begins with its text. That row now corrects it (`importer/swollen.go`), which also takes the call off the last row's house.

**No fix for a row that was taken for a header.** What 2a105fa saved is "We are trapped in the attic: Power is out here", with no sender, time or place.
A sound row of another file can give the same report, and withdrawing that would lose a plea. Nor can a report without a reporter be withdrawn at all.
It counts for one window, and its call can be closed. The test keeps the mark `garbled-import-stands-beside-its-rows` for this file alone.
