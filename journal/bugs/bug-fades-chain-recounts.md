# Fades chained one recount to the next

**Found by.** `sim.TestFadesDoNotChainRecounts`, after a change to the reader moved a few bytes.

**How it showed.** A surge on 40 links of 64 kbps that lose 10% in fades was ranked after 7.7 s, against a limit of 6. The test had passed by luck: of 20 seeds of loss, 8 were over the limit, and the worst took 15.2 s and five restarts.

**Cause.** A recount is under a scheme that was learnt from its producers. Going without one that is overdue changes the scheme, so all are asked again, and that exchange meets another long fade.

**Fix.** Once more than three cloudlets have answered late in it, such an exchange hurries nobody, and waits a second `patience` (`sitsOutFades`). All 20 seeds then took 2.6 to 5.1 s, with at most one restart.

**Test.** That test, unchanged in seed, load and limits, and `TestNorDoLongFades`, which is the worst seed.

**Cost.** A cloudlet that dies in a recount while links fade holds the ranking longer: up to 8.4 s in the simulator, as a model tester of clients' records saw. That is past the torture's 5 s. The hub cannot tell a cut from a fade until the fade ends, and the chain was worse, so this stayed open until a recount began to [keep its teachers](../teachers.md). At first any late answer since the epoch's end counted, so four brief pauses and one cut took 6.65 s on healthy links (`TestADeathInARecountAfterLateAnswersHoldsNoRankingForFiveSeconds`).

**Tried and failed.** Only not hurrying. That passed the test's seed, but left 7 of the 20 over the limit, since most laggards were dropped as overdue. Ending the wait 3.2 s after the epoch's end spared the death, but put 4 of 12 seeds over the limit again, at up to 12.7 s.
