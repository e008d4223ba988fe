# After a restore, a provisional ID led nowhere

- **Found by** `torture.TestDistrictsAtNodesThatWorkApart`, which broke `ids`.
- **It showed** so: A cloudlet on a flapping link showed an ID after a backup, and went on showing it after the restore. The hubs ranked its event, and never said where the ID leads.
- **Cause,** from the record's times and the code: A node sends each provisional event home once. After a restore it sent its decisions again, but not those events. The record does not show when this one came home.
- **Fix:** They go again too, after the decisions. The ledger ignores those that it still has.
- **Test:** `outbox.TestAProvisionalEventGoesHomeAgainAfterARestore`.
- **Cost:** After a restore, each node sends every such event once more, within the outbox's share of its link.
