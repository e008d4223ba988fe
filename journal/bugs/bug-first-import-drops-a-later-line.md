# A first import drops the note of a call's second line

- **Found by** a model, while varying a tester's script for [a note after a switch](bug-import-after-a-switch-drops-a-note.md). It needs no switch.
- **It shows** when a log has two lines with one id, time and text, and the second has the note "father is not breathing". The import says "1 saved, 1 saved before" and exits 0. The row has only the first note, until the file is imported again.
- **Cause:** The importer asks the cloudlet about a whole round of rows before it sends any. `plan` then counts the second line as a repeat of the first, without comparing their notes.
- **Fix:** Such lines are looked up again once the round is sent, as a second import does. A later all-clear or correction of that sender waits with them, since the note would undo it, and so does all that follows it. Holding back all of a sender's rows was simpler, but a phone that a hotline's staff share would have taken a round for each call.
- **Cost:** One more round, for a log with such lines.
- **Test:** `importer.TestAFirstImportSendsTheNotesOfLaterLinesInOrder`.
