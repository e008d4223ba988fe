# Imports dropped pleas in cells that the mapping did not understand

**Found by** a model tester: `files/plea_in_update_column`, `files/plea_past_row_1000`, `files/nested_plea_left_out`, `files/staff_note_cancels_help`, `files/safety_answer_ignored`, `files/unknown_danger_is_no`, `files/first_word_taken_for_ditto`, `files/ordinary_form_refused`.

**How it showed.** A plea under "Update", in a JSON list, below 1,000 codes or beside a staff note made no call, and the import exited with 0. So did a no to an unlisted question of safety, and "Unknown" under danger. Tagalog "Dito" was taken for a ditto. A plain form was refused.

**Cause.** The guess decided from a name and a sample whether a column was read at all, and only the joined text was read for danger.

**Fix.** Every cell that no field takes is read by itself, in every row (`reportfile/followrest.go`). If a cell is a call and the row is none, the row is marked as a danger. The other cells are saved as `Report.Remarks`, which a call shows and the rules never read. The name of an unknown column of yes and no is turned into a statement, which the reader of calls judges. Since a wrong guess now costs little, several columns of sentences, an unnamed column of addresses and a pleading status no longer refuse a file.

A first try marked a row whenever any cell of four words read as a call or as foreign. That made 79 false calls of 7,417 San Diego requests, and 16 of Houston's bare addresses. A cell that is already in the report must now name a peril, unless other words were joined to it. That left 11 and none.

**Tests.** `TestAPleaInAnyCellMakesACallThatShowsEveryOtherSentence`, `TestAPleaBelowAThousandCodesIsRead`, `TestAnAgencysFileNeedsNoFlagsAndLosesNothing`.

**Cost.** The log's format is 6. Wide 311 files take up to three times the bytes, and a first version read them about half as fast. 66 of 2,273 Haiti reports became calls.

**Short cells.** "Heart attack" names no listed peril, and was still missed. Asking whether such a cell is also a call after everyday news failed: a neighbourhood's name made over 100 false calls in San Diego. A short cell now counts if the reader gives it a kind of trouble, unless its column holds names (`TestAColumnOfNamesMakesNoCall`).

**Thirty unseen files.** A model tester found that the first version lost two pleas, misplaced one file's calls and refused six files. Counts of victims, scripts without spaces, towns under further names, and English questions that were taken for foreign ones were then fixed, so those files are no longer a blind test.
