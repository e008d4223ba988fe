# After a restore, an undo took back another commander's ruling

- **Found by** a model tester of the core.
- **It showed** so: A restore lost ruling 1, another commander's got that number, and the first one's undo with `seen` 1 took it back.
- **Cause:** A ruling's number is its place in the list, which a restore shortens.
- **Fix:** After a restore, a commander's first ruling with `seen` that concerns another's new ruling gets 409, which names that ruling.
- **Test:** `ledger.TestAnUndoOfALostRulingTakesBackNoOther`.
- **Cost:** One needless 409 for a commander who had read the new list, at each hub and after each of its restarts. An undo without `seen`, or sent again unread, is not stopped.
