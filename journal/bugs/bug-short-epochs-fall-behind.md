# A hub that skipped Learn to catch up fell further behind

- **Found by** the torture, as [late rankings](bug-late-on-full-links.md).
- **It showed** so: With 2 s epochs that each bring a top event, rankings stayed 5 to 10 s late long after a failover, on healthy links.
- **Cause:** An epoch that had ended went without its Learn, to save time. With a new event that cost a count, a pull, a sample and a recount, where a Learn from the samples that were asked ahead and one count would do. Those took more than an epoch, so the next had ended too, and went without its Learn.
- **Fix:** Once such a ranking has had to count again, every epoch learns until the hub is on time. In the test's scenario on seeds 20 to 35, first rankings over 5 s late went from 186 of 554 to 49 of 529, and the median from 3.5 to 1.4 s.
- **Tests:** `sim.TestShortEpochsThatEachBringAnEventHoldNoRankingForFiveSeconds`.
- **Cost:** A Learn for each epoch while the hub catches up among new events.
- **What stays** (`TestShortEpochsThatOutgrowTheirLinksHoldNoRankingForFiveSeconds`): Three of those seeds still have rankings 19 to 41 s late, two of them later than before. In the two that were traced, single exchanges take 2 to 4 s, on links whose budget is about 12,000 bytes. Each sample depends on the one before, and the hub skips epochs at 10 s.
- **Tried:** Learning in every late epoch gains as much, but costs a new leader an exchange. Learning after any recount failed `TestSilentLinksGetNoTimeForTheirBytesEvenIfTheyAreMostOfTheFleet`. Learning for just one epoch, or only taking the samples before the count, gained less.
- **Later:** A late ranking spent an exchange of its own on the moves of the cloudlets whose votes the hub counts. That question now goes with the count. On seeds 20 to 31, first rankings over 5 s late went from 34 to 26 of 240,
  the median fell on four seeds and rose on one, and the worst went from 51 to 37 s. Seeds are chaotic, so that is weak evidence. Seed 28 still falls behind: each of its epochs needs a denser sample, a push and a recount.
- **A wrong claim:** Once [outrun revisions no longer rested](bug-short-epochs-starve-revisions.md), seed 28 passed, and lost its mark. That was luck: one more byte in some questions brought back a ranking 23 s late, so it is marked again, beside seed 22.
  A trace showed three or four exchanges in each late epoch. Two more cures failed, on seeds 20 to 35, where 9 of 205 first rankings are over 5 s late. Asking for the push along with Rank's sample, by the last epoch's floors, gave 17 of 211.
  Learning in every epoch for 30 s after a recount gave 11 of 207.
