# After a restore, a call was closed over unseen words

- **Found by** a model tester of the core.
- **It showed** so: A commander had seen version 2, an acknowledgement. A restore lost that, the caller's next words became version 2, and a close with `seen` 2 got a 200.
- **Cause:** A version is the length of a history, which a restore shortens.
- **Fix:** A row that began before a restore and has had news since refuses each commander's first decision with `seen`, so that they read it again.
- **Test:** `calls.TestAVersionFromBeforeARestoreClosesNoNewWords`.
- **Cost:** One needless 409 for a commander who had read the new history, at each hub and after each of its restarts. A client that loses that answer and sends the same again is not stopped, nor is a stale `seen_all`.
- **Rejected:** Versions that jump. Programs page through a history by them.
