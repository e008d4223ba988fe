# Held-up reports never counted while another cloudlet was `data-lost`

**Found by.** A model tester of the operator's tools.

**How it showed.** After 77 epochs, 20 reports from a long cut were in no ranking. With the emptied cloudlet switched off, they counted after 31.

**Cause.** A revision stopped waiting for an earlier producer only if that had no link. One that has lost its reports, or never answers, has one.

**Fix.** Any producer that has been missing for 24 epochs is not waited for, unless its link is newer than that and it may yet count.

**Test.** `rounds.TestHeldUpReportsCountAlthoughAnEarlierProducerIsLinkedAndOfNoUse`.

**Cost.** That revision lacks the producer, and names it: see [the revision that lacks a dead one](bug-revision-lacks-dead-producer.md).

**Tried and failed.** Nothing.
