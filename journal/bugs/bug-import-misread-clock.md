# A misread clock reordered a sender's rows, or made two rows one

- **Found by** a model tester.
- **It showed** so: with clocks such as 0930, 9am, Excel's 4.17E-2 for 01:00, or 1:15 beside a column of PM, an older all-clear ended a newer plea, and the next day's call was "saved before". The exit status was 0.
- **Also seen:** 9:30-10:00 was read with an offset of ten hours, and "1/13/2027 9.30" as midnight.
- **Cause:** The date was dropped unless the clock had a colon, and every h:mm was taken for a count of 24 hours.
- **Fix:** `reportfile/clock.go` spells each clock as h:mm, and the date is always kept. A clock in doubt gives the row only its day and leaves the direction uncertain, so the existing check refuses a file in which that matters. A clock is in doubt if it cannot be read, or if the file never shows 24 hours and its clocks go against its direction. A first attempt doubted only files with hours both under and over 7, and missed 11:30 followed by 7:15.
- **Tests:** `importer.TestNoFormOfClockHasAnOlderAllClearEndAPlea` (seeded), `TestAClockInAnyFormKeepsItsDate`, `TestAClockInDoubtOrdersNoRows`.
- **Cost:** A log of mornings only, written 9:30, with late rows or no ids, needs `--order` if a sender's all-clear shares a day with their trouble.
