# After an accepted loss, a revision dropped a cloudlet for nothing

**Found by** the torture, with seed 47006. It broke `fixed` with the same words at 2a105fa.

**How it showed.** One cloudlet was cloned, another was emptied, and both losses were accepted. An old epoch was then revised to add the first cloudlet, at the price of the second one's reports.
The next epoch had long since counted every report that the revision brought.

**Cause.** After an acceptance, the hub takes the whole log for uncounted, and works back until it meets an epoch that counted this log before.
It steps back half a window at a time, so it passed over the ranking that had counted the log, and landed on an epoch that lacked the cloudlet.

**Fix.** Before it revises for reports that the log shares with the former one, the hub looks at the later rankings that could have given them their weight.
A gap that is struck off no longer keeps its job in the queue. The first attempt lacked that, and the job ran all the same.

**Not covered.** A copy of a running machine's memory shares nothing for certain, so its reports may still be counted in one more revision.

**Test.** `rounds.TestAcceptingALossRevisesNoEpochWhoseReportsHaveCounted`.

**Cost.** After an accepted loss, each such job reads up to half a window of rankings once.
