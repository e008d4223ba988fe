# Reports changed ID unannounced, and faded events lost theirs

- **Found by** a model tester of the rankings.
- **It showed** so: A new event took 13 of another's 113 reports in silence. A faded event had a `Q-` ID on demand, and only 512 were remembered.
- **Cause:** Only a move of a quarter was announced. A ranking's snapshot left faded events out.
- **Fix:** A new event that may be ranked and takes a tenth of another's shown reports is announced as a split. Snapshots keep ranked events that have faded while they still have reports. Ranked events are remembered, in outline, up to 2,048.
- **Tests**, in `test/events`: `TestReportsThatAnotherIDTakesAreAnnounced`, `TestAFadedEventKeepsItsIDOnDemand`, `TestEveryRankedEventGetsItsIDBack`.
- **Cost:** Larger snapshots, and up to 1,536 more short entries in the state that each step sends to every hub.
- **Tried:** Announcing smaller moves, and those between live events, raised the splits in generated storms from 1.8 to between 3 and 7 an hour, over the limit of `identity.TestEventsAreRight`. So a border that shifts by less than a quarter is still not announced.

The rest is in [small moves](bug-small-moves-unannounced.md).
