# A program that closes all of a sender's calls without `seen_all` also closes one that a colleague has just assigned

- **Found by** a model tester, with `sender_closing_passes_colleague`.
- **Steps:** Call for two houses from one phone, and read both rows. Assign the first. Close the second with `sender` and the old `seen`.
- **It showed** so: The reply was 200, and the assigned row was closed, as at 2a105fa.
- **Cause,** from the code: `coverSender` looks at `NotedAt` only if the request has `seen_all`.
- **Fix:** Without `seen_all`, a row is spared if it has an owner, a ticket or an answer, and was decided on after the last news on the named row.
- **Wrong guesses:** "Spare a colleague's row when a sender's calls are closed without seen_all" also spared a row with no more than an undo, which `TestClosingAllOfASendersCountsSparesNewsAndIsUndone` caught.
- **Test:** `calls.TestClosingAllOfASendersSparesARowThatAColleagueHasAssigned`.
- **Cost:** Such a row is spared even if the program has read it, until the program sends `seen_all` or names that row. The sender's other rows are not checked again at the commit, so an assignment in the same moment can still be passed over.
- **Since replaced** by [one rule for all decisions](../decisions-as-a-set.md).
