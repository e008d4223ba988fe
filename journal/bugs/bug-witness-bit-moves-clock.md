# One flipped bit in a follower's witness moved the fleet's clock

- **Found by** a model tester of the core.
- **It showed** so: The leader published days or years ahead, complete and empty.
- **Cause:** Neither the witness nor the clock's anchor had a checksum, and every hub follows the clock that is furthest ahead.
- **Fix:** Both have one. A damaged witness is set aside and counts as lost. The pages of the witness, the ledger and the log are checked at each start.
- **Tests:** `witness.TestADamagedWitnessIsNotBelieved`; `hub.TestADamagedAnchorSetsNoClock`.
- **Cost:** A start reads each file's pages. The first start after the upgrade asks the cloudlets for the time.
