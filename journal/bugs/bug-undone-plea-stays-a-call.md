# A possible plea stayed a call after an undo, and a search found no note

- **Found by** a model tester in Chromium.
- **It showed** as "1 open call" in the header, for a message that only the possible pleas listed. Undoing its Close made it a call too. And a search for a word of a commander's note found nothing.
- **Cause:** A row left the possible pleas once it had any decision, and an undo is one more. A row's words had its owner and ticket, but not its notes.
- **Fix:** The index notes whether all of a row's decisions are undone, by the rule that already gave its owner. An answer cannot be taken back, so a plea that has one stays among the calls. Notes join a row's words, after its callers' own.
- **Tests:** `calls.TestAPossiblePleaIsAmongTheCallsOnlyWhileADecisionOnItIsInForce`, a property of decisions, undos and undone undos. `board.TestAPossiblePleaIsNoCallOnceItsAcknowledgeIsUndone`, `api.TestASearchFindsACommandersNote`.
- **Cost:** One bit a row, and the notes' words. The decisions were being read there already. A plea that was undone before an upgrade goes back to the possible pleas with it.
