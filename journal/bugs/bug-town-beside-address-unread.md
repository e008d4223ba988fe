# An imported call is drawn in another town

A model tester found it with `probe.py`, on a real cluster. It showed in two runs of two, and each import exited with 0.

## Steps

Give the hubs a book whose only 12 Oak St is in Dunlow. Import a plea from `12 Oak St`, with `pellam` or `Pellam LA` under `Muni`, or `Pellam LA 70091` under `CSZ`. The call is drawn in Dunlow. With `Pellam` it rightly gets no position, unless another column, such as `Station`, says `Dunlow`.

The call is also drawn in Dunlow if its town is only the name of its sheet, or is written once in a `Town` column and left blank in the rows below. Then the call does not show its town at all.

## Cause

`mayBeLocality` needs a last word that is capitalised and has three letters, or a postcode at the start. `remarksDisagree` lets any agreeing cell overrule the others. Neither the name of a sheet nor the cell above reaches the report.

## Test

`TestAnotherTownInAnyFormKeepsACallOffTheHouse`. The sheet and the blank cell have no test.

**Fix.** A state and a postcode are taken off first, a lone word may be in lower case, and one cell that may be another town outweighs any that agree. Where several sheets give rows, a row's sheet is one of its remarks (`TestATownThatNamesItsSheetReachesTheCall`).

**Cost.** "q7: Dunlow; Crew: Alpha" is no longer placed, since it reads like "Station: Dunlow; Muni: Pellam".
