# Two clusters on one machine were given the same ports

- **Found by** six tests that failed in one minute with "address already in use".
- **Cause:** `ports.Free` kept its cursor in `TMPDIR`. Programs with another `TMPDIR`, as the demo's and the benchmark's tests have, began at a random port. A cursor skips the ports that are in use, so once it has met another's it stays at its heels, and takes those that are given out but not yet open.
- **Fix:** The cursor is in `/tmp`, whatever `TMPDIR` says.
- **Test:** `ports.TestProgramsWithOtherTemporaryFoldersShareNoPort`.
