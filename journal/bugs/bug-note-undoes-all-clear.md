# A note on a plea undid its sender's all-clear

- **Found by** a model tester, with `note_undoes_all_clear`.
- **It showed** so: staff added "Passed to ops" to a plea whose sender was safe. The row lost `all_clear`, and the event was ranked again.
- **Cause:** A note is sent as a correction of the plea, which is then the sender's newest word.
- **Failed attempts:** "Know later pleas, corrected numbers and others' positions in an import" sent the file's later all-clear again, as a correction. The Go test passed and the script did not, since a correction of an all-clear ends no call. "Send a restated all-clear as a new report" mended that, but [overtook a later plea](bug-restated-all-clear-overtakes.md) at another cloudlet, which an import cannot see. A danger that stands is the lesser bug, so it was undone.
- **Fix:** Both attempts sent the note and then tried to repair the order. Now the cloudlet's search says which of a sender's reports are all-clears. If the newest word is one, the note is not sent: the import names the row and exits with 1. A note that is itself a plea is still sent.
- **Cost:** Such a note does not reach the board by itself. That would need a version of a report that adds remarks and is no new word, in the votes and in the calls.
- **At another cloudlet** the import cannot see the all-clear, so the note is sent. The hub has both, and sorts a correction that changes nothing but harmless remarks at the moment of its plea. The sender's own last word then stands (`alarm.TestAnImportedNoteLeavesItsSendersLastWordAtAnotherCloudlet`).
- **Test:** `importer.TestANoteOnAPleaLeavesTheLaterAllClearAsTheLastWord`.
