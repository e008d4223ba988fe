# An all-clear that was surely later was set aside

**Found by.** A model tester of the clients. It came from the fix of bug-bare-clock-is-morning.md.

**How it showed.** A rescue at 11:45 did not end a plea at 08:15 from another file, although it is later in either half of the day.

**Cause.** A clock that may be AM or PM was widened to its whole day.

**Fix.** It lies between its two readings.

**Test.** `importer.TestAnAllClearThatIsLaterInEitherHalfOfTheDayCounts`.

**Cost.** None.
