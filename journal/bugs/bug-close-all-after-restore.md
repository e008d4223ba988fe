# After a restore, a stale `seen_all` closes a plea that nobody has seen

- **Found by** a model tester of the calls.
- **It showed** so: A commander read a device's rows before a restore, and closed them all after it. A new plea was closed too.
- **Cause:** The list's versions are given out again, and only the named row is checked for a lost history.
- **Fix:** After a restore the list's version goes on from the microsecond of the restore, so no lost version covers a new row. A decision with only `seen` also leaves each row with a later message than the named one's.
- **Tests:** `calls.TestAVersionFromBeforeARestoreClosesNoNewRowOfItsSender`, `TestARowThatComesAgainAfterARestoreClosesNoNewerOneOfItsSender`.
- **Cost:** That version then has 16 digits, which JavaScript still holds exactly.
