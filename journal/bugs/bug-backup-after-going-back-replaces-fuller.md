# A backup replaced the only copy of lost rulings

- **Found by** a model tester, with `upkeep/backup_after_going_back_replaces_fuller`.
- **It showed** so: A hub was put back from a copied folder and ran on. Its next backup silently replaced the one with the rulings that it had lost.
- **Cause:** A backup gave way to any copy of the same incarnation with at least as many facts.
- **Fix:** The request names where the earlier backup ends, with a digest of its facts. That backup is replaced only if the hub's ledger has passed through that point. Otherwise it is kept aside.
- **Test:** `TestBackupsKeepEveryHistoryAndNoOtherCopy`, in `cmd/crest`.
- **Cost:** A backup from a hub of an earlier release always keeps the one before it aside.
