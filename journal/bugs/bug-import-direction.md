# A guess at a file's direction put an old all-clear last

- **Found by** the models that reviewed the fix for [one late row](bug-import-late-row-reverses-log.md).
- **It showed** so: A log of one day with falling ids was taken as oldest first, and three late rows reversed a log. Both marked a trapped caller all clear.
- **Cause:** Safety rested on a count of rising and falling times. No count can be right: a log of one day with three late rows is, to the letter, a newest-first log of four days.
- **Fix:** The direction is certain only if times and ids agree, or `--order` gives it. Otherwise the likelier one is taken, and the file is refused if that would let an all-clear end a trouble that may be newer.
- **Tests:** `importer.TestOneDaysLogWithFallingIDsCancelsNoNewerCall`, `TestThreeLateRowsDoNotReverseALog`, `TestALogOfEitherDirectionNeverPutsAnOlderAllClearLast` (property).
- **Cost:** A flag for such files, among them one with neither times nor ids in which a sender calls off their own call, and one more reading. A newest-first log of one day, without clocks or ids and with late rows on top, is an oldest-first log to the letter, and is read as that.
