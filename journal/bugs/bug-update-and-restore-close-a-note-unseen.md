# Update and Restore closed an incident without showing its notes

- **Found by** a model tester in Chromium.
- **It showed** after one commander noted "child still in the basement". Another set the status to closed by Update on the list, or pressed Restore on an undone Resolve, and saw no note.
- **Cause:** Only the buttons that are named for closing showed the notes. The list has no history, and Update sent its version all the same. The hub ignored `seen_incident` for an undo.
- **Fix:** Every question that can close an incident fetches it, shows its owner and notes, and sends the version that it showed. An undo that puts a resolve or a mark-false in force again is checked as that closing is.
- **Test:** `board.TestNeitherAnUpdateNorARestoreClosesAnIncidentUnseen`, which also adds a note while each question is open.
- **Cost:** Update on the list takes one more request, and such a Restore one more click. Stored entries keep their verdicts, since no earlier undo carries the check.
