# A yes under "Boat needed" makes no call among other answers

**Found by** a model tester, with `yes_among_other_answers`.

**Steps.** Import four rows of "House is flooded", with Yes, No, 2 and Urgent under `Boat needed`.

**How it showed.** The exit status was 0, and there was no call. With No in the last two rows, the first is a call. A miss under `Needs boat` was seen once, after a wait of only 4 s, and did not repeat.

**Cause,** not traced. The column seems to count as a question only if most cells are yes or no.

**Test:** `importer.TestAYesAmongOtherAnswersIsACall`.

**Fix.** One yes or no in a column is enough to read its name as a statement that a yes makes. It costs nothing.
