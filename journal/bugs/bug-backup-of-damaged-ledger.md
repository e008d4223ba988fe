# A backup of a damaged ledger replaced a sound one

- **Found by** a model tester of the hubs.
- **It showed** so: After one flipped bit, `crest backup` exited 0 with a file that `crest restore` refused. The same damage at a leader stopped each hub that
  was sent its snapshot.
- **Cause:** A copy summed the stored bytes without checking them, and Raft stores a snapshot before it loads it.
- **Fix:** Each value is checked as it is copied, and the client checks the whole copy before it replaces the file. Hubs mend a damaged value from each other. A
  follower checks a snapshot before Raft sees it, and the leader takes another if that, or its own file, is damaged. Damage that is left is a fault in the
  status, with a metric and an alert.
- **Tests:** `ledger.TestNoCopyIsMadeOfADamagedValue`; `consensus.TestADamagedValueIsMendedFromAnotherHub`, `TestADamagedSnapshotStopsNoHubThatIsSentIt`,
  `TestADamagedSnapshotFileIsTakenAgain`.
- **Cost:** A copy decompresses every value. A lone hub with damage [gave no backup](bug-damaged-lone-hub-no-backup.md).
- **Tried or rejected:** Stopping a leader that finds damage: with one follower emptied, the other two could not elect anybody.
