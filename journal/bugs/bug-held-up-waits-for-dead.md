# Held-up reports never counted while another cloudlet was dead

**Found by.** A model tester of the hubs

**How it showed.** After a change of leader, a returning cloudlet's event was in no ranking.

**Cause.** A revision waited without limit for every earlier producer, and the votes that spare it the wait are only in the leader's memory.

**Fix.** It goes on without one that has been missing for 24 epochs.

**Test.** `TestHeldUpReportsCountAlthoughAnEarlierProducerNeverReturns`.

**Cost.** That revision lacks the dead cloudlet, and names it: the known issue `revision-lacks-dead-producer`.
[Stored votes](bug-revision-lacks-dead-producer.md) end that at small loads.

**Tried and failed.** Nothing.
