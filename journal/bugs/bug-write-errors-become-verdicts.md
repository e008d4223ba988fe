# Passing write errors left reports uncounted

**Found by.** Model testers of the store and the hubs.

**How it showed.** After a bad spell, 20 saved reports counted in no ranking, or an intact cloudlet stayed `data-lost`.

**Cause.** The cloudlet answered any disk error with a refusal, which the hub kept. After a failed write, reads failed too.

**Fix.** The cloudlet tries again every half second, and is late meanwhile. A log that cannot be written stays open for reading, and the writer tries to open it again each second.

**Test.** `cloudlet.TestOnlyALastingCauseIsRefused`; `store.TestADiskThatFailsAndHealsChangesNoOutcome`, which fails each database operation in turn.

**Cost.** The epoch's first ranking waits for such a cloudlet until its deadline.

**Tried and failed.** Nothing.
