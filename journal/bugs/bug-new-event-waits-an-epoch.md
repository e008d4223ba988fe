# A district's new event waits an epoch

This is open, as `new-event-waits-an-epoch`. `unresolved` bounds the event meanwhile.

- **Found by** a model's reading of [the design for latecomers](../latecomers.md).
- **Cause:** An event that is founded after the cut has every cloudlet count again. Some district has a new event in nearly every epoch.
- **Failed attempt:** "Try founding the districts' new events after the cut". The district then had its event. But in the simulator a ranking behind a thin line took 6.1 s of its 5, and a latecomer's revision 3.6 s of its 1.5. It was reverted.
- **A revision cannot do better** while a cloudlet that it counts is dead. That cloudlet's sums are the same whether or not its unmatched reports are of the new event, so no score would be exact.
- **Tests:** `sim.TestADistrictRanksAnEventThatBeginsJustBeforeTheCut` and `TestALatecomerCountsAtOnceAlthoughADeadProducerCannotCountAgain`, both marked.
