# "Close all of this sender's" gave no count, closed unseen calls, and was undone wrongly

- **Found by** model testers of the board and the clients.
- **It showed** so: It closed 14 households, and a call that came after the commander looked. Its undo opened one that had been rescued.
- **Cause:** `seen` covered one row, and the undo was a decision to open them all.
- **Fix:** A row counts its sender's calls, and the decision leaves those with later news. The index keeps each state that a decision replaced, and `undo` gives it back.
- **Tests:** `calls.TestClosingAllOfASendersCountsSparesNewsAndIsUndone`, `board.TestClosingAllOfASendersSaysHowManyAndIsUndoneForEach`.
- **Cost:** About 100 bytes of index a decision.
