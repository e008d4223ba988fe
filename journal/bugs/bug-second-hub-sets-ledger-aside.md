# A restored lone hub set its only ledger aside

- **Found by** a model tester, with `members/second_hub_sets_ledger_aside`.
- **It showed** so: The hub restarted a second after `hubs add`, and took its own folder for one from before its restore.
- **Cause:** A lone hub's log begins with a snapshot of term 2, which is below the term of a restore.
- **Fix:** A restore clears the witness's last entry, and founding sets that to term 2. A log of that term is current if the witness agrees.
- **Test:** `consensus.TestARestoredLoneHubsFirstSnapshotDoesNotPredateItsRestore`.
- **Cost:** None known.
