# A note at the hubs hid a shelter's reopening

- **Found by** a model tester's torture with conflicting decisions on both sides of a cut.
- **It showed** so: Staff reopened a call. At the hubs someone added a note and then closed it. After the cut the row was closed.
- **Cause:** Each decision was compared only with the one that stood so far. The note displaced the reopening, and the closing had seen the note.
- **Fix:** Of the decisions that no later one's maker saw, the firmest stands.
- **Test:** `doubt_test.go` in package `scene`.
