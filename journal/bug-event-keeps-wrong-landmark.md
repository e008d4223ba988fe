# An event stays at the old position after its only report's landmark is corrected

- **Found by** the model tester `pages6`. 62bce8a has it too.
- **It showed** so: The call moved to the right landmark, and the event stayed 7 km away. Removing the photo that had placed it did the same.
- **Cause:** A landmark is too coarse to count as a pin, and an event without pins keeps its shape while the address holds the report in it.
- **Fix:** None yet, for lack of time.
- **Tests:** `events.TestAnEventFollowsItsOnlyReportsCorrectedLandmark`, marked as expected to fail.
- **Cost:** None.
