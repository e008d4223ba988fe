# Restored hubs misstated a cloudlet's budget

- **Found by** a model tester, with `restored_hubs_misstate_budget`.
- **It showed** so: Only the script's name is known. This case fits it: after `fleet set` and a restore on a new machine, the hubs listed the backup's budget, and the cloudlet kept the later one.
- **Cause:** The steward acted only on a cloudlet whose settings were older than the ledger's.
- **Fix:** If they are newer, and from before the restore, it asks for them and records the link.
- **Test:** `hubs.TestRestoredHubsLearnTheBudgetThatACloudletWasGivenSince`.
- **Cost:** After a restore, a cloudlet is trusted once about its own link. One that runs 2a105fa cannot tell of it.
