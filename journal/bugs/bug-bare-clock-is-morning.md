# A clock of 1:15 that meant PM was saved as 01:15

- **Found by** a model tester.
- **It showed** so: The time was twelve hours off, and another file's all-clear of 11:30 ended the plea.
- **Cause:** The doubt about such clocks held only within their file.
- **Fix:** Unless the file shows a count of 24 hours, the time is saved with "(AM or PM)", and other files compare only its day. It still equals its 24-hour reading, so a longer file adds nothing.
- **Rejected:** Refusing the file. Every short log of a morning would have needed a flag, and none could say which rows are PM.
- **Tests:** `importer.TestABareClockThatMayBeAfternoonIsNotTakenForMorning`, `TestNoTwelveHourClockHasAnOlderFilesAllClearEndAPlea` (seeded), `TestARowIsKnownWhetherOrNotItsFileShowsTwentyFourHours`.
- **Cost:** Such a file's all-clear ends no trouble of the same day from another file. What an earlier release saved as 01:15 stays so.
