# An emptied cloudlet could not read its upgraded mirror

- **Found by** a model tester, with `emptied_cloudlet_never_upgrades`.
- **It showed** so: After an upgrade from 2a105fa, a cloudlet got a new disk, and so ran its installed 2a105fa again. It waited for its mirror for good, and was never sent the release.
- **Cause:** The mirror's extracts named format 6, though their records were those of format 5.
- **Fix:** Extracts name format 5.
- **Test:** `store.TestAnExtractNamesAFormatThatTheLastReleaseReads`.
- **Cost:** None.
- **A second cause:** 2a105fa refused a row with marks or remarks, which followed its last field. Later fields are now stored in the place of `time`, which 2a105fa keeps byte for byte. `report.TestAnEarlierReleaseKeepsLaterFieldsAsATime` shows it. Until it is upgraded, 2a105fa answers 409 to a retry of such a report.
