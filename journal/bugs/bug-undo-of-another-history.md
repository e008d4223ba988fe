# An undo from before a restore took back another decision on the call

- **Found by** reading the code, for other numbers that two histories share.
- **Cause:** An `undo` was an entry's number, and a `seen_all` from a cut-off node could be above every version.
- **Fix:** Both now have an offset for their history. Another history's `undo` gets 400, and a cut-off node's `seen_all` gets 409 at the hubs.
- **Test:** `api.TestNumbersOfALostHistoryDecideNothing`.
