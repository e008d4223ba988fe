# A file that was imported again after a switch reopened its closed calls

- **Found by** a model, which left a marked test for it.
- **Cause:** An `id` is looked up only in the running operation, so that phones and hotlines may use theirs again.
- **Tried, and undone:** An imported row was also a repeat if an ended operation had the same words, with a time of its own, and both operations were real. That [lost new notes](bug-import-after-a-switch-drops-a-note.md).
- **Fix:** A row that is the same in every cell is a repeat, and the running operation takes the old report back, as settled. So the importer finds it, and makes a correction of a line that adds a note.
- **Any fix must leave these:** A row with no time may be a new plea in the same words. A drill may replay any file, and a drill's row may be real the second time. A purge leaves nothing to compare with, and an edited row is not the same.
- **Not done for bundles:** The like rule for `bundle-reopens-ended-calls` would leave behind a call that a commander had seen. The caller's unheard words in that bundle would then come without an address.
- **Test:** `store.TestAFilesRowIsNotSavedAgainInTheNextOperation`, `TestOnlyARealOperationsTimedRowIsARepeatInTheNext`.
