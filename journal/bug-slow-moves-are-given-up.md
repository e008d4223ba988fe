# A ranking gave up on a healthy cloudlet's moves

- **Found by** the torture, seeds 47006 and 47009 at the full rate, as `ids`. Each had one ranking that named a cloudlet in `moved_without`, though no fault kept it away.
- **Cause:** The hub must ask for a cloudlet's moves again if a revision overtakes its push. In both logs it stopped waiting 1.5 s after that, as for any laggard, and with 2.4 s or more of its 5 s to spare. But no revision brings those moves later.
- **Fix:** It waits until the answer is overdue, or until 4 s after the cut. A link that is slower still is named as before.
- **Test:** `rounds.TestARankingWaitsForSlowMovesUntilTheyAreOverdue`, which failed first.
- **Cost:** A cloudlet that dies between its push and that question delays the ranking by about a second more.
