# A town of four troubles had no row

- **Found by** a model tester of a commander's shift.
- **It showed** so: Forty unpinned reports that named one unlisted town gave no row, and nothing `unresolved`.
- **Cause:** A name on most of a cloudlet's reports, of unrelated kinds, was taken for a stamp, which left nothing to group by.
- **Fix:** Reports whose only name is a district's form an event for each kind, unless a third of that kind's are placed more exactly (`learn/settings.go`).
- **Tests**, in `test/events`: `TestATownOfManyTroublesHasARowForEach`.
- **Cost:** Unplaced households of one kind in a town share a row.
- **Tried:** Doing so for every district's name made events of a form's tag, and second rows beside pinned events.
