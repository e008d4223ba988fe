# A muted sender's different pleas travelled as a count

- **Found by** the virtual twin of torture 63002: `called`, "h0 lacks r2631".
- **It showed** so: A device had sent over eight messages and was muted. Of its later messages with one pin, or with none, only the last reached a row, whatever they said.
- **Cause:** A muted flood was folded by its pin alone. `docs/calls.md` lets only repeats travel as a count. The rule stopped no prankster who varied the pin.
- **Fix:** That rule is gone. A muted sender is a flood like any other: it gets a twelfth of the budget, its rows are listed last, and its repeats are folded.
- **Tests:** `alarm.TestOnlyTheRepeatsOfAMutedFloodTravelAsACount`.
- **Cost:** A muted device that varies its words now uses that twelfth, as one that varies its pin did.
