# An event that parted when its alias was dropped got a new ID

- **Found by** a model, reading the fix of undone aliases.
- **It showed** so: A gazetteer's alias merged two fires. When it was dropped, the split was announced, but gave a third ID.
- **Cause:** A merge kept only where the old ID went.
- **Fix:** An event remembers the ID and title's name of the last eight ranked events that new words merged into it. A part that leaves it under that name gets the ID back.
- **Test:** `events.TestAnUndoneAliasGivesTheOldIDBack`.
- **Cost:** A few bytes in such an entry. If the merged event was ruled on, other than by `rename`, the part still gets a new ID, announced: an old one would escape a closing.
