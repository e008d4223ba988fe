# A crowd's event kept the weight of its first few reports

**Found by** CI, as [a test that failed now and then](../tests-that-fail-sometimes.md).

**How it showed.** The calls of 280 witnesses travelled one by one over a thin link.

**Cause.** A cloudlet counts a crowd's calls once the catalog gives their event the weight of ten reporters. To save bytes, a weight changes only by two doublings, and never in a learning that lacks one of the event's cloudlets.
So an event that was learnt from seven reports was still light with fourteen.

**Fix.** A rise past a crowd's weight is never put off. It costs one changed header for each event.

**Test.** `events.TestAnEventThatBeganWithAFewGetsACrowdsWeightAtTheNextLearning`.
