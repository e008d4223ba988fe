# A call with tags and a place, but no text, showed only the place

- **Found by** a model tester, of whose find only the name `place_drops_tags_from_call` was kept. This is what reading the code under that name turned up.
- **Cause:** The tags stood in only if nothing at all was typed.
- **Fix:** They follow the place.
- **Test:** `alarm.TestAPlaceLeavesACallItsTags`.
