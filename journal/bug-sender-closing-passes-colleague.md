# A program that closes all of a sender's calls without `seen_all` also closes one that a colleague has just assigned

- **Found by** a model tester, with `sender_closing_passes_colleague`. It is open, and no fix was tried.
- **Steps:** Call for two houses from one phone, and read both rows. Assign the first. Close the second with `sender` and the old `seen`.
- **It showed** so: The reply was 200, and the assigned row was closed, as at 2a105fa.
- **Cause,** from the code: `coverSender` looks at `NotedAt` only if the request has `seen_all`.
- **Test:** `calls.TestClosingAllOfASendersSparesARowThatAColleagueHasAssigned`, marked `sender-closing-passes-colleague`.
