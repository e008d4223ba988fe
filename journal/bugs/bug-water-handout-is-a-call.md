# A handout of water was a flood and a call

- **Found by** a model tester of the reader. It came with [the benefit of the doubt](bug-indirect-plea-is-no-call.md).
- **It showed** so: "Water pickup at the armory" and "Fire crews at the scene, all good" were calls.
- **Cause:** Water or fire was taken for the subject whenever it opened its clause, even if it only modified the next noun.
- **Fix:** A verb or a word of motion must follow it.
- **Test:** `feature.TestWaterThatIsHandedOutIsNoFlood`.
- **Cost:** After a verb that the reader does not know, the model alone decides. "Water is at the armory" still has the grammar of "water is at the crib", and is a call.
