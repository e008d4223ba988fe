# A note on a plea undid its sender's all-clear

- **Found by** a model tester, with `note_undoes_all_clear`.
- **It showed** so: staff added "Passed to ops" to a plea whose sender was safe. The row lost `all_clear`, and the event was ranked again.
- **Cause:** A note is sent as a correction of the plea, which is then the sender's newest word.
- **Fix:** The file's later all-clear is restated after it, unless the sender may have told of a trouble since. The first version sent it as a correction. The Go test passed and the script did not, since a correction of an all-clear ends no call.
- **Test:** `importer.TestANoteOnAPleaLeavesTheLaterAllClearAsTheLastWord`, which fails without the fix.
- **Cost:** One more report. An all-clear that came by another way is not restated, so the danger stands.
