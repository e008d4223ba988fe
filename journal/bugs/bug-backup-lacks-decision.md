# A backup lacked a decision that was confirmed before it began

- **Found by** a model tester, with `upkeep/backup_lacks_decision`.
- **It showed** so: With one follower stalled for 2 s, a restored backup had a closed call open again.
- **Cause:** The command copied any hub that called itself fresh, and a fresh follower can be a moment behind.
- **Fix:** The hub first waits until it holds all that the leader has committed, and its reply says whether it did. If it did not, the command chooses a hub again. A hub without a leader still gives a backup, since it may be the last one, and the command says so.
- **Test:** `TestABackupWaitsForAFollowerToCatchUp` and `TestAHubWithoutALeaderGivesABackupAndSaysSo`, in `cmd/crest`.
- **Cost:** One round trip to the leader for each backup.
