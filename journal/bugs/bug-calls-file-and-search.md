# The CSV of calls lacked messages, and a search found another team

**Found by** a model tester, in a browser. "The gate code is 4471" was missing from the CSV, and an answer blanked the note. A search for "Boat 3" gave Boat 4's call at 3 Quince Street.

**Cause.** The file had the first and last message and the last decision. A search wants each of its words anywhere in the row.

**Fix.** The file's last column, `history`, has the messages, notes and answers. A search that is an owner's name with another number leaves that owner's rows out.
Binding every number to the word before it was considered, and dropped: "Elm Street 12" would then miss 12 Elm Street.

**Tests.** `api.TestTheFileOfCallsHasEveryMessageAndNote`, `TestASearchForATeamGivesNoOtherTeamsCall`.

**Cost.** The file has each call's first text twice, and reads up to 100 items of a row, not 4.

**Two regressions,** found by a model tester. With `search_hides_row_of_namesake_team`, "unit 7" missed a call from unit 7 that Unit 4 owned; a row now stays if a message may have the phrase.
With `csv_history_unmarked`, withdrawn messages and another row's stood unmarked in `history`; they now have labels. `TestASearchFindsAFlatThatIsNamedLikeATeam` and `TestTheFileOfCallsMarksAMessageThatWasTakenBack` show them.
