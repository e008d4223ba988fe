# An old all-clear is shown after a later plea

**Found by** a model tester, with `restated_all_clear_overtakes`.

**Steps.** Import a plea and its all-clear. Import the same phone's later plea at another cloudlet. Add a note to the first plea, and import the first file again.

**How it showed.** The row's `latest_text` became "We are safe now", though the row was not marked all clear. Without the note, it is the later plea.

**Cause,** from reading the code. `mustStayLastWord` sends the all-clear as a new report, having asked only the import's own cloudlet for later troubles.

**Test:** `importer.TestAnOldAllClearIsNotSentAfterAPleaAtAnotherCloudlet`.

**Fix.** The restating was undone, and [the note is held back](bug-note-undoes-all-clear.md) instead.
