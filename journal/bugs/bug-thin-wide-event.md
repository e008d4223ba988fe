# A thin, wide outage was in no row

- **Found by** a model tester of the rankings.
- **It showed** so: Sixty reports of a power cut over 6 by 6 km were absent beside lighter events, regularly and on demand, with nothing `unresolved`.
- **Cause:** They were too sparse for an area, and a divided guard proves nothing.
- **Fix:** Scattered pins of a kind that covers ground are one event if they have that ground nearly to themselves (`learn/thin.go`). Any other kind that fills a window is a leftover, and is listed.
- **Tests**, in `test/events`: `TestAThinWideEventIsRanked`.
- **Cost:** None measured.
- **The rest:** [A thin event among other troubles](bug-thin-event-among-households.md), and [long rankings on demand](bug-long-ranking-unexamined.md).
