# With a column for each direction, the hotline's words passed for the citizen's

**Found by.** A lead from the model testers, followed up by reading the code.

**How it showed.** In a file with "Inbound" and "Outbound" columns, `--incoming 1` made every row bad if the other cell was 0, and took the hotline's rows if it was blank. An "x" under "Outbound" was ignored.

**Cause.** One code was compared with every such column, and a blank cell with none.

**Fix.** A column that names its direction is read by that name. A blank under a lone "Inbound" makes its row bad.

**Test.** `importer.TestAColumnForEachDirectionKeepsTheHotlinesWordsOut`.

**Cost.** None.
