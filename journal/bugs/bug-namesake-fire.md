# A fire at a second church of one name had no row

- **Found by** a model tester of a commander's shift.
- **It showed** so: Two well-pinned reports of a fire were `unresolved`, or counted for requests for water 5 km away.
- **Cause:** Learning adopted them as that event's reports with both a wrong pin and a wrong kind.
- **Fix:** A stray may have either, but not both.
- **Tests**, in `test/events`: `TestAFireAtANamesakeHasItsOwnRow`.
- **Cost:** None. With the fix for [a town's name](bug-id-taken-by-other-event.md), small generated scenes gained 0.7 events shown once.
