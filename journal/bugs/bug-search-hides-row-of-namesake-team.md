# A search missed a flat that was named like a team

**Found by** a model tester, with `search_hides_row_of_namesake_team`.

**Steps.** Send "We are trapped at 12 Elm Street unit 7", give the row to "Unit 4", and search for "unit 7".

**How it showed.** Nothing was found. It came with the fix in bug-calls-file-and-search.md.

**Cause,** from reading the code. `NamesAnotherTeam` drops the row, even if its caller wrote those very words.

**Fix and test.** See [the entry on the file and the search](bug-calls-file-and-search.md).
