# A crowd's event kept the weight of its first few reports

**Found by** CI, as [a test that failed now and then](../tests-that-fail-sometimes.md).

**How it showed.** The calls of 280 witnesses travelled one by one over a thin link.

**One cause.** A cloudlet counts a crowd's calls once the catalog gives their event the weight of ten reporters. To save bytes, a weight changes only by two doublings, and never in a learning that lacks one of the event's cloudlets.
So an event that was learnt from seven reports was still light with fourteen.

**Its fix.** A rise past a crowd's weight is never put off. It costs one changed header for each event.

**Test.** `events.TestAnEventThatBeganWithAFewGetsACrowdsWeightAtTheNextLearning`.

**It stays open.** The marked test on real processes still showed the bug in 7 runs of 48 afterwards, against 9 of 80 before. Those were among the shortest runs, so the 280 probably came before any learning had seen more than the first few.
That is a guess. If it is right, no catalog can help, and the cloudlet must count the event's callers itself, which was not tried.
