# A decision that got 409 held in the next operation

- **Found by** a model tester, with `refused_decision_holds_after_switch`.
- **It showed** when two dispatchers gave one call a boat while a switch was worked out. The next operation had the boat that nobody sent.
- **Cause:** Late entries were copied behind the switch, and marked as not to be judged.
- **Fix:** The switch names those that the index has refused. A still later one can only be refused if some entry came between its working out and its commit, and then the switch is proposed again.
- **Cost:** One number in a decision's entry. Refusing the switch after any late decision was rejected: a storm never pauses for long enough.
- **Test:** `calls.TestADecisionThatWasRefusedDuringASwitchDoesNotHoldAfterIt`.
