# After a switch, an imported row's new note was "saved before"

- **Found by** a model tester, with `import_after_switch_drops_new_note`. It came with [the fix for reopened calls](bug-import-reopens-ended-calls.md).
- **It showed** when a closed call's row gained "father is not breathing" in a column that crest does not take, and was imported in the next real operation. The import exited 0, and no row had the note.
- **Cause:** The importer makes a correction only of a row that the running operation has. The log then compared the row's words with an ended operation's, and words leave out the notes.
- **First try:** "Take an imported row for an ended operation's only if all its cells are the same". It also saved any row whose sender had corrected anything, since an old note can return. The tester's script passed. But a log with two lines for the call, the old one and one with the note, still lost the note. That was blamed on the earlier fix, wrongly: it is [a bug of its own](bug-first-import-drops-a-later-line.md). Yet a second import mends it only if the running operation has the row.
- **Fix:** The earlier fix is undone. A sound one needs the importer's questions to see ended operations too.
- **Cost:** `import-reopens-ended-calls` is open again. A reopened call costs less than a lost plea.
- **Test:** `store.TestARowWithANewNoteIsSavedInTheNextOperation`.
