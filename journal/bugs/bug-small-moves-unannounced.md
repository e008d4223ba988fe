# A few of an event's reports moved to another with no announcement

- **Found by** a model, as the limit of [an earlier fix](bug-ids-move-or-lapse.md).
- **It showed** so: A new event took 6 of a bridge's 106 reports in silence.
- **Cause:** The shares that leave room for a sample's error were also asked for where every report is known.
- **Fix:** There a new event that may be ranked is announced as a split for any report that it takes from the board. With up to 1,000 reports, so are three that move between existing events.
- **Tests**, in `test/events`: `TestEvenAFewReportsThatChangeIDAreAnnounced`, `TestAFewReportsThatANeighbourTakesAreAnnounced`.
- **Cost:** Up to four more splits an hour in storms of 1,500 reports an hour: 22 and 19 in two of four hours, against 8 and 10 without the fix. IDs and scores were the same in all 96 rankings.
- **Still open:** One or two reports, or under a quarter at a larger load, can move to an existing event in silence. The second test's larger case is marked as a known bug.
  No event is founded or ended by that. To see every such move, the state would have to hold every counted report, which is what the links cannot carry.
- **Tried and failed:** Announcing each move that the trail shows gave 4 to 30 splits an hour in 13 storms, against 0 to 4, nearly all of one or two sampled reports at a border.
  Announcing three at any load gave up to 11. Either buries the true splits, and still misses the moves that the trail lacks.

**Outcome.** Fixed. [Cloudlets count the moves](../moves-at-the-cloudlets.md), so the links need not carry the reports. Each ranking gives all of them as `moved`, and the test now checks their number.
