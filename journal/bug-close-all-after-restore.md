# After a restore, a stale `seen_all` closes a plea that nobody has seen

- **Found by** the model tester `calls6`.
- **It showed** so: A commander read a device's rows before a restore, and closed them all after it. A new plea was closed too.
- **Cause:** The list's versions are given out again, and only the named row is checked for a lost history.
- **Fix:** None yet, for lack of time.
- **Tests:** `calls.TestAVersionFromBeforeARestoreClosesNoNewRowOfItsSender`, marked as expected to fail.
- **Cost:** None.
