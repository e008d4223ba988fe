# A sheet that went on without a header was left out

**Found by.** A model tester.

**How it showed.** Twenty calls in a second sheet were only named as an ignored sheet, with exit status 0.

**Cause.** Its first row was taken for a header that names no field.

**Fix.** The workbook is refused if a sheet begins with a row, and has mostly rows, that are shaped like those of the sheet that is read.

**Test.** `importer.TestASheetThatGoesOnWithoutAHeaderIsRefused`.

**Tried and failed.** Going by the first row alone refused a workbook for its pivot table, as a model tester of the fixes showed (`TestASheetWithAHeaderOfItsOwnIsOnlyNamed`).

**Cost.** A sheet of notes with that shape needs `--sheet`.
