# A program that closes all of a sender's calls without `seen_all` also closes one that a colleague has just assigned

- **Found by** a model tester, with `sender_closing_passes_colleague`.
- **Steps:** Call for two houses from one phone, and read both rows. Assign the first. Close the second with `sender` and the old `seen`.
- **It showed** so: The reply was 200, and the assigned row was closed, as at 2a105fa.
- **Cause,** from the code: `coverSender` looks at `NotedAt` only if the request has `seen_all`.
- **Fix:** Without `seen_all`, a row is spared if it got an owner, a ticket, a note or an answer after the last news on the named row.
- **Test:** `calls.TestClosingAllOfASendersSparesARowThatAColleagueHasAssigned`.
- **Cost:** Such a row is spared even if the program has read it, until the program sends `seen_all` or names that row. The sender's other rows are not checked again at the commit, so an assignment in the same moment can still be passed over.
