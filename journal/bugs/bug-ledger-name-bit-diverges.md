# One flipped bit in a name split the hubs' history

- **Found by** a model tester of the core.
- **It showed** so: A follower applied the log twice, and went on as fresh with other rulings.
- **Cause:** An absent value was taken for one that had yet to be written.
- **Fix:** A ledger with an unknown bucket, or without the one value of a bucket, is damaged, and the hub exits with the remedy.
- **Tests:** `ledger.TestADamagedNameIsNotTakenForAnAbsentValue`.
- **Cost:** None. Nothing compares the hubs' ledgers while they run, and a flipped key of a step's snapshot still reads as an absent one.
