# Rankings stay late where epochs are short and links are full

- **Found by** the torture, on seed 77501.
- **It showed** so: With 2 s epochs, first rankings came up to 12.6 s after the end, also after the last fault. Epochs that were skipped followed minutes later.
- **Cause:** An epoch that is on time learns before its end, and then needs one exchange. One that has ended already needs up to four in a row: a sample, a denser one, a count, and a recount for a new event. Each depends on the one before, and takes at least 0.65 s on a satellite link, so with 2 s epochs the hub falls further behind until it skips some at 10 s. Links with budgets of about 12,000 bytes, which calls and rankings fill, let the backlog start only one job in three epochs.
- **Fix:** Partly. When the hub is behind, it asks lagging cloudlets ahead too, so a late epoch no longer begins with an exchange for them alone. [A hub that skipped Learn](bug-short-epochs-fall-behind.md) was most of the rest.
- **Tests:** `sim.TestFullLinksAndShortEpochsHoldNoRankingForFiveSeconds`.
- **Cost:** None.
- **Tried:** resting the backlog while a ranking is late, and no backlog at all: the worst delay of eight simulated seeds went from 5.9 s to 5.0 and 4.7 s, so the backlog is not the cause. Asking for the next epoch's count along with this one's: on ten simulated seeds, 17% of rankings were over 5 s late in place of 21% at 300 reports a second, and 34% either way at 600, so it was taken out. Leaving out the samples or the recount would end the delay, but would hide new events.
