# On a full link, newer revisions keep held-up reports from counting

- **Found by** the torture, on seed 1, with a restore of the hubs, 5 s epochs and an overloaded machine. It broke `counted`: "no ranking counts 365 reports of p003".
- **It showed** so: p003, with a budget of 12,000 bytes, missed eight epochs around the revoking of its key. In the 6 min 45 s after the last fault, 21 revisions of newer epochs counted it. Three of the eight were published again, and left it out for `budget`. The torture then gave up waiting, and stopped its load.
- **Nothing was lost.** The leader's log has complete rankings for those reports 80 to 112 s after the load stopped, and about ten minutes after they were saved. The record had ended by then.
- **Cause:** `admit` starts a past job on a full link only when none has started for `starvedEpochs`, and that turn goes to the newest epoch. A cloudlet that keeps missing rankings always has a newer revision waiting, even one that brings no uncounted report. The hub does not log its turns, so this is read from the order of the rankings, and shown by the test.
- **Wrong guess:** that the restore had dropped the gap from the cloudlet's mark. The test needs no restore.
- **Fix:** A pass over the queue first starts whatever has room, and notes the jobs that were crowded out. Every third epoch one of those starts all the same: the one that has had the fewest turns, and then the one with the oldest uncounted report. A job that waits for an absent producer is never noted, so it blocks no other. Jobs on other links no longer use up the turn.
- **Not chosen:** first come, first served. A cloudlet's jobs leave the queue while it is away, so on its return all are equally old.
- **Test:** `rounds.TestReportsThatNeverCountedGoBeforeOtherRevisionsOnAFullLink`. Before the fix, 40 revisions that brought no report went first in 60 epochs.
