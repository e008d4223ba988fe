# An unchanged log reopened a call at each import

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** A log had a line for each update of a ticket. Importing it again brought back an older line's note of danger, and reopened the closed call.

**Cause.** Each line was compared with the call's newest notes by itself.

**Fix.** A line with a note that the call once had waits until the file has been read. Any later line for that call settles it. The first try told calls by the report that was found, which failed, since a later line finds its own correction.

**Tests.** `importer.TestOnlyATicketsLastLineBringsANoteBack`.

**Cost.** A returning note is sent after the file's other rows. If lines of one time stand newest first, the oldest note of danger can return once.
