# A log's first import undoes its last line, an all-clear

- **Found by** a model tester, with no fault.
- **It shows so:** A ticket has the notes "not breathing", "breathing again" and "not breathing", and then its sender says "We are safe now". The hubs get the third note after the all-clear, so the row stays grave. The same log is right if it is imported as it grows.
- **Cause:** [A returning note](bug-unchanged-log-reopens-a-call.md) is sent after all other rows, and the sender's later all-clear does not settle it.
- **Open,** and on the safe side. No fix was tried. Dropping the held note was rejected on paper, since a second import would then send it. It must go before the all-clear.
- **Test:** `importer.TestALogsLastLineOfAllClearIsItsSendersLastWord`, marked `returning-note-undoes-an-all-clear`.
