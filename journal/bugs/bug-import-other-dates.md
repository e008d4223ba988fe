# Another `--dates` saved rows with ids twice

- **Found by** the model that fixed the importer, in its own review.
- **It showed** so: Read in the code: the row had its id and another time, so it passed for an edit.
- **Cause:** Only the reading without a zone was looked for.
- **Fix:** Both orders of the date are looked for.
- **Tests:** `importer.TestAnotherOrderOfDatesSavesNoRowTwice`.
- **Cost:** One more look-up for such rows; the first time stays. Another `--zone` looked like an edit of the hour, so times are sent with that zone's offset and the cloudlet compares the clocks too (`TestAnotherZoneSavesNoRowTwice`). A row that 62bce8a saved under one zone has lost its clock, and cannot be told from such an edit.
