# An event that was founded while rules spread counted too few

- **Found by** a model tester of the rankings.
- **It showed** so: A fire had 60 of its 68 reporters for two epochs.
- **Cause:** Its entry had only the name that one cloudlet read, and the other read by a newer gazetteer.
- **Fix:** While any cloudlet is behind, entries also go by their names as read with the new gazetteer, and by its aliases as read with none.
- **Tests**, in `test/events`: `TestAnEventThatIsFoundedWhileRulesSpreadCountsAllItsReports`.
- **Cost:** A few more names go down the links. If the old gazetteer had a third name for the place, and only new readers founded the event, that name is learnt an epoch later.
