# A first import drops the note of a call's second line

- **Found by** a model, while varying a tester's script for [a note after a switch](bug-import-after-a-switch-drops-a-note.md). It needs no switch.
- **It shows** when a log has two lines with one id, time and text, and the second has the note "father is not breathing". The import says "1 saved, 1 saved before" and exits 0. The row has only the first note, until the file is imported again.
- **Cause:** The importer asks the cloudlet about a whole round of rows before it sends any. `plan` then counts the second line as a repeat of the first, without comparing their notes.
- **Not fixed yet:** Such lines could be looked up again once the round is sent, as a second import does.
- **Test:** `importer.TestAFirstImportSendsTheNoteOfALaterLine`, which is expected to fail.
