# A ranking gave up on a healthy cloudlet's moves

- **Found by** the torture, seed 47006 at the full rate, as `ids`. A ranking came 2.1 s after its cut, and named a cloudlet in `moved_without` that no fault kept away.
- **Cause,** from the log and the code: A regular ranking did without the moves of a cloudlet that was overdue with any answer, even for a past epoch. That link was busy with revisions. No revision brings the moves later.
- **Fix:** While the link is heard, the ranking waits for them until 4 s after the cut. A link that is slower still is named as before.
- **A wrong guess:** "Wait for a cloudlet's moves until they are overdue" took the cloudlet for a laggard. Its test showed that a laggard is left out, and so loses no moves.
- **Test:** `rounds.TestARankingWaitsForSlowMovesWhileTheirLinkIsHeard`, which failed first.
- **Cost:** Such a ranking can come up to 4 s after its cut.

Seed 47009 had the same violation from another cause. The cloudlet's [book could not be made again](bug-restart-forgets-moves.md) after a restore, and the ranking said so.
