# A corrected report still set its event's kind

- **Found by** a model tester of the rankings.
- **It showed** so: A fire that was corrected to a gas leak stayed "Fire".
- **Cause:** Corrected reports were evidence like any other.
- **Fix:** A whole sample leaves them out. In a thin one they may show where an event is, but set no kind.
- **Tests**, in `test/events`: `TestACorrectionChangesTheKind`, `TestACorrectionChangesTheKindAmongManyReports`.
- **Cost:** An event whose reports are all corrected to another kind gets a new ID.
