# A log with clocks and no dates was sent in the wrong order

- **Found by** a model tester of the clients, and the clocks with seconds by the model that fixed it.
- **It showed** so: An all-clear of 11:00 AM marked a call of 1:05 PM. And 10:15:20 was read as October 15, 2020, and sorted as that.
- **Cause:** Rows without a date were left out of the caution for files in doubt. The date parser takes three numbers with colons, or four figures, for a date. It also read "1 PM" as noon, and "12:05:00 am" as just after noon.
- **Fix:** Such rows fall under [the refusal](bug-import-direction.md), and give no order between files. A bare clock is never a date, except in the second release's reading, by which its rows are known. Clocks are put in 24 hours first.
- **Tests:** `importer.TestTimesThatGiveNoOrderCancelNoCall`, `TestAClockWithoutADateIsNoDate`, `TestEveryTwelveHourClockIsReadAsItsHour`, `TestAClockThatTheSecondReleaseTookForADateIsKnown`.
- **Cost:** An all-clear with only a clock ends no call that came in another file.
