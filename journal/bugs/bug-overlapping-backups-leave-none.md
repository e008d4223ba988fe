# Two backups to one folder left none

- **Found by** a model tester, with `upkeep/overlapping_backups_leave_none`.
- **It showed** so: Both runs exited with 0, and the folder could not be restored.
- **Cause:** Each run swept away the files that its own manifest did not name, which the other run relied on.
- **Fix:** `backup.Lock` makes runs to one place take turns, from reading the earlier backup until it is replaced.
- **Test:** `TestABackupThatOverlapsAnotherKeepsIt`, in `cmd/crest`.
- **Cost:** A hidden lock file lies beside the backup. A second run waits up to ten minutes, and then fails.
