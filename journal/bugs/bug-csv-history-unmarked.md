# The calls' file showed a withdrawn message as standing

**Found by** a model tester, with `csv_history_unmarked`.

**Steps.** Send a call, then "The back stairs are safe to use", and take that back. Send "My father is not breathing", and fetch `/v1/calls.csv`.

**How it showed.** The first row's `history` had both texts with no mark. The column came with the fix in bug-calls-file-and-search.md.

**Cause,** from reading the code. `historyCell` ignores `Replaced` and `FiledElsewhere`.

**Fix and test.** See [the entry on the file and the search](bug-calls-file-and-search.md).
