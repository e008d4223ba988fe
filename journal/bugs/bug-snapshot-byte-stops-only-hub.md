# One bad byte in Raft's snapshot cost the only ledger

- **Found by** a model tester, with `members/snapshot_byte_stops_only_hub`.
- **It showed** so: A recovered hub no longer started, and advised emptying its folder.
- **Cause:** The advice assumed other hubs, and `hubs recover` needed the same snapshot.
- **Fix:** `hubs recover` sets a damaged log aside, and begins another from the ledger. The error names that command.
- **Test:** `hubs.TestARecoveryRefusesAWrongClockAndOutlastsADamagedSnapshot`.
- **Cost:** The operator must run the command, and a new incarnation is announced.
