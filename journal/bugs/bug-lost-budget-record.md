# A link exceeded its budget when the record of it was lost

**Found by.** Admitted in the documents, and shown by a model tester of the hubs.

**How it showed.** Three restarts without the budget's file sent three budgets in one epoch. Damage refilled the daily cap, and so did a restore of
several hubs.

**Cause.** A missing record was taken for a new node.

**Fix.** A cloudlet and a lone hub keep a synced copy in `dir`. If only the copy is sound, the day's charges come from it, and the epoch counts as
spent. Several hubs that have rankings but no record count the epoch as spent too.

**Test.** `link.TestLosingItsBudgetFileDoesNotRefillACloudletsBudget` and `TestHubsThatHaveLostTheirLogDoNotRefillABudget`.

**Cost.** A second sync for each lease. After such a loss, and after a restore of several hubs, the link is silent for an epoch and a tenth, calls
included.

**Tried and failed.** Counting a daily cap as spent after a restore would silence the fleet for a day. [The hubs' spare copies](bug-restore-silences-links.md) ended that refill, and most of the silence.

A model tester then put back an older file beside a newer copy. The epoch's charges are now the most that either holds
(`TestAnOlderBudgetFileDoesNotRefillACloudletsBudget`).
