# Two floods or leaks 3 km apart were one event

- **Found by** a model tester of the events.
- **How it showed.** Two chemical leaks with 40 pins each made one row on the empty ground between them. So did 20 households with addresses.
- **Cause.** Every pin of a wide group of under 64, or of a compact one of under 8, counted as scattered, and so as part of a thin area.
- **Fix.** A group with empty ground around it stands alone, as do three pins at one spot. Pins that are mostly in knots make no area, nor do houses with addresses while the ranking has a row for every place.
- **Test.** `TestWideEventsWithEmptyGroundBetweenThemStayApart` and `TestManySmallScenesAreNoThinArea` in test/events.
- **Cost.** A thin outage that is told of by several people in each home is not joined.
- **What failed.** Looking three spreads around a group took the corner of a thin outage for an event. It looks four.
