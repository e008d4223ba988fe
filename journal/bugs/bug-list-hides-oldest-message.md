# The list hid a row's oldest message

- **Found by** a model tester, with `list_hides_oldest_message.py`.
- **It showed** so: A row of five items showed four, and no link to the fifth. Close covered it unseen.
- **Cause:** The board took the oldest item for the one that heads the row. A word from before the call, or a kin's plea, is older.
- **Fix:** The heading stands for an item only if the listed ones lack it.
- **Test:** `board.TestARowCountsAWordFromBeforeItsCall`.
