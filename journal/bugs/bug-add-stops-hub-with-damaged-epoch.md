# Adding a hub stopped a lone hub with a damaged past ranking

- **Found by** a model tester, with `members/add_stops_hub_with_damaged_epoch`.
- **It showed** so: After `hubs add` the hub exited at every start, so no backup could be taken.
- **Cause:** A lone hub's log begins with a snapshot, which fails at a damaged value. The hub had already given up being alone.
- **Fix:** `hubs add` writes a trial copy first, and refuses if that fails. It advises a backup and a restore, which leave the damaged epoch out.
- **Test:** `hub.TestALoneHubThatCannotCopyItsLedgerStaysAlone`, with a ledger that cannot be read at all.
- **Cost:** The first `add` reads the ledger's live file once more.
