# Columns that had nothing to do with a field changed it

- **Found by** a model tester of imports, in the fixes that read spare columns. 62bce8a was right in each case.
- **It showed** so: "PM" under Shift moved a clock by twelve hours, so an older all-clear ended a plea. A yes under `danger_assessment/photo_taken` made a call. The parts of an address were put before the whole one, which then lost its side of town. A crew's Unit became a flat, and a Landmark "2 blocks north" refused the file.
- **Cause:** Each rule went by a cell's shape or by any word of a column's name.
- **Fix:** Only a column that is named for it gives the half of the day. A danger must be in the question, and not only in its group. Parts add only what an address lacks. A Unit is a flat only if it begins with a digit, and a description is no house.
- **Tests:** those of `importer/bystander_test.go`.
- **Cost:** AM and PM under a name that does not say so are ignored, and named as such. A caller's City beside an "Incident Location" is still taken for the scene's.
