# A slow disk starved the revisions of short epochs

- **Found by** `outage.TestEveryReportOfOverlappingCutsCounts`, on a loaded machine.
- **It showed** so: a backlog that usually takes under 2 s had only about 15 revisions in a minute. Epochs were of 1 s, and the last commits took 250 to 400 ms each. The log of the earlier ones was not kept.
- **Cause,** from replaying that with slow commits: The regular job goes first, and even a late hub had a Learn in every other epoch. With commits of two thirds of an epoch, those steps took all of the disk's time.
- **Fix:** While a linked cloudlet has held-up reports, and over four epochs are queued, a late hub goes without Learn for up to 10 s. Epochs of 5 s or more are as they were.
- **Wrong guess:** That a revision had waited its minute for an earlier producer. The 66 s in the log count from the epoch's end, and none was away.
- **Tried and failed:** Doing so for any backlog. A ranking of `sim.TestShortEpochsThatEachBringAnEventHoldNoRankingForFiveSeconds` then took 5.8 s.
- **Test:** `rounds.TestHeldUpReportsCountAlthoughTheHubsDiskIsSlow`. With commits of 700 ms, a minute gave 7 revisions, where the disk has time for 25.
- **Cost:** Such a hub merges and splits events up to 10 s later. A ruling still gets its Learn at once.
- **What stays:** Each epoch needs one commit, so a slow enough disk leaves no time for revisions.
