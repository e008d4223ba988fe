# A file that was imported again after a switch reopened its closed calls

- **Found by** a model, which left a marked test for it.
- **Cause:** An `id` is looked up only in the running operation, so that phones and hotlines may use theirs again.
- **Tried, and undone:** An imported row was also a repeat if an ended operation had the same words, with a time of its own, and both operations were real. That [lost new notes](bug-import-after-a-switch-drops-a-note.md).
- **Tried again, and undone** ("Carry incidents and crowds' receipts, know a file's rows again after a switch, and end a held actor's call with its drill"). A row that was the same in every cell was a repeat, and the running operation took the old report back, as settled. Notes were safe. But a model tester showed with `reimport_takes_address_from_new_plea` that a caller's new line then had no address, since the settled row was never sent. Rows that had gained a note still reopened. So the bug is open.
- **Next to try:** Send such a row with its old origin, so that it arrives closed as a bundle's copy does, and a later line reopens it.
- **Any fix must leave these:** A row with no time may be a new plea in the same words. A drill may replay any file, and a drill's row may be real the second time. A purge leaves nothing to compare with, and an edited row is not the same.
- **Not done for bundles:** The like rule for `bundle-reopens-ended-calls` would leave behind a call that a commander had seen. The caller's unheard words in that bundle would then come without an address.
- **Test:** `store.TestAFilesRowIsNotSavedAgainInTheNextOperation`, which is expected to fail.

## The third try

- **Fix:** The log is left alone, and saves each row anew. The hubs hand the next real operation two hashes for each imported row that was closed: of its sender, id and time, and of all that its last version showed. A row with both arrives closed, so a new line finds its address, and a row that had gained a note matches too. A drill drops the hashes.
- **Cost:** 16 bytes at each switch for each such row, and one lookup for each imported call. The hashes outlast a purge.
- **Left:** The rows are new reports, and count again: `import-counts-ended-rows-again`, with the marked test above. A call is still open if it travels as a count, or if its notes are on several lines.
- **Tests:** `calls.TestOnlyAFilesUnchangedRowStaysClosedInALaterOperation`. The tester's script passes in both its forms.
