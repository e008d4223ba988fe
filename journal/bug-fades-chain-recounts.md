# Fades chained one recount to the next

**Found by.** `sim.TestFadesDoNotChainRecounts`, after a change to the reader moved a few bytes.

**How it showed.** A surge on 40 links of 64 kbps that lose 10% in fades was ranked after 7.7 s, against a limit of 6. The test had passed by luck: of 20 seeds of loss, 8 were over the limit, and the worst took 15.2 s and five restarts.

**Cause.** A recount is under a scheme that was learnt from its producers. Going without one that is overdue changes the scheme, so all are asked again, and that exchange meets another long fade.

**Fix.** Once more than three cloudlets have answered late since the cut, such an exchange hurries nobody, and waits a second `patience` (`sitsOutFades`). All 20 seeds then took 2.6 to 5.1 s, with at most one restart.

**Test.** That test, unchanged in seed, load and limits, and `TestNorDoLongFades`, which is the worst seed.

**Cost.** A cloudlet that dies in a recount while links fade holds the ranking longer. In the simulator, the model tester `checker11` saw 6.65 s in place of 3.96 s when four cloudlets paused and a fifth was cut off in a surge, and up to 8.4 s under fades. That is past the torture's 5 s. The chain was worse, so the fix stays, and this is open as `death-in-a-faded-recount`.

**Tried and failed.** Only not hurrying. That passed the test's seed, but left 7 of the 20 over the limit, since most laggards were dropped as overdue.
