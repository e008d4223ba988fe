# Single messages with no place filled a ranking's free rows

- **Found by** CI, in `test.TestRealFilesAreRankedByPlaceAndOnce`. That test skips unless the real data lies beside the checkout, so a clean clone elsewhere passed.
- **It showed** so: The West Texas tweets gave one explosion and nine rows of one reporter, such as "Fire at Abc 13".
- **Cause:** The fix for [lone events without a name](bug-lone-event-has-no-name.md) gave names to every lone report. For one with no pin, the name is what makes it an event.
- **Fix:** Only a lone report with a pin, which is an event anyway, takes its names so.
- **Test:** That one, unchanged.
- **Cost:** None that was measured.
