# A note added to an imported call never reached it

**Found by** reading, while [rows' identities](bug-files-identity.md) were fixed. "The gate code is 4471", added under "Update", left the row "saved before", with exit 0.

**Cause.** Remarks are no part of a row's identity, so that staff's notes do not count a row twice. Nothing else compared them.

**Fix.** `/v1/reports/saved` says whether no version of the saved report has the row's remarks. The row is then sent as a correction of itself (`importer/notes.go`).
Numbers and dates are compared only by their columns' names, since spreadsheets rewrite them. An older copy of the file changes nothing.

**Wrong guess.** A row without a sender can be corrected by its id. It cannot: a correction needs a reporter. Sending it again would count it twice, so the import names the row and exits with 1.

**Tests.** `TestALaterNoteReachesItsCall`, `TestALaterNoteReachesACallWithoutAnID`, `TestANoteThatCannotReachItsCallStopsTheImport`.

**Cost.** One more question for each saved call with remarks. A noted call counts in the window again.
