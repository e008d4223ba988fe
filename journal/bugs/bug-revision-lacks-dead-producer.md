# A revision lacked a dead cloudlet that an earlier one had counted

**Found by.** Admitted, and shown by a model tester of the hubs. It came back with [the fix for held-up reports](bug-held-up-waits-for-dead.md).

**How it showed.** One cloudlet returned from a long cut after another had died. The revision that counted the first lacked the second, and so its events.

**Cause.** A new revision may learn new events, so it must ask every producer again. The hub can answer for one whose every vote it has, but only the leader held those,
in memory, and only until that cloudlet's next link.

**Fix.** After each partial ranking the leader writes those votes to a file, and passes it on to the other hubs, slowly and apart from the ledger. A later leader answers from it for a producer
that is away. It first checks the file's sum, the release that read the reports, the rules, and the log's hash at the cut, so a file that is lost or wrong costs only the wait.

**Test.** `rounds.TestAnyLeaderKeepsADeadProducerWhoseVotesWereStored`, `sim.TestARevisionKeepsADeadProducerAfterAFailover`, whose judge recomputes each ranking, and `hub.TestStoredVotesReachTheOtherHubs`.

**Cost.** At small loads, a file for each partial ranking, and up to 170 kbit/s to each other hub.

**What stays.** At larger loads a cloudlet sends a sample and some sums, and never all its votes: that is what keeps it within its budget. Take two histories in which the dead cloudlet
said the same. In one it also holds a few reports of the event that the returning cloudlet reveals, and in the other those are of something else. The exact rankings over both cloudlets differ, and no hub
can tell which is right. So either the held-up reports never count, or the revision leaves the dead cloudlet out. It does the second after 24 epochs, names it, and the earlier revision stays readable.
`TestHeldUpReportsCountAlthoughAnEarlierProducerNeverReturns` is marked for that.
`TestWhatABusyCloudletHasSaidDoesNotDecideARevision` plays two such histories: the busy cloudlet's answers are the same to the byte, and the exact revisions score 30,006 and 30,000.

**Tried and failed.** On paper, putting the votes in the ledger: every partial ranking would wait for a window's votes to cross the links between hubs.

**A second attempt.** [A revision now counts under the scheme that it follows](../latecomers.md), so the latest ranking keeps a dead producer at any load: if that one cannot count again, the revision counts the known events and says `unexamined`.
For a past epoch that would hide the very event that the held-up reports bring, so it still waits. Two more designs were worked through, and not built:

- **Store each producer's sums beside the votes.** That is about 0.5 MB for each partial ranking of a state, or 30 s of the slow copy to each hub. It keeps the dead producer only if the returning one reveals no event, which is when the revision matters least.
- **Count the dead producer only for the events that it had counted for.** The revision would then name a producer of which it counts some reports and not others, and would differ from `crest rank` over the same cuts. Naming it as missing is the honest answer.
