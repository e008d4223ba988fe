# A call was closed over a note that the closer was never shown

**Found by** a model tester, with `list_hides_colleagues_note`.

**Steps.** Open Calls as two commanders. One assigns a call with the note "Grandmother is still upstairs, keep this open". Seven seconds later, the other closes it.

**How it showed.** Neither the row nor the question had the note, and the closing passed. If the question was opened before the note, the closing got 409.

**Cause,** from reading the code. `row` in `calls.js` lists a decision only if it has an answer or the row has a conflict. The board still sends that version as `seen`.

**Fix.** A row shows each note. The question about many rows shows their notes, answers, owners and tickets.

**Test.** `board.TestACloserIsShownAColleaguesNote`.
