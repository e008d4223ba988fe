# An emptied cloudlet could not read its upgraded mirror

- **Found by** a model tester, with `emptied_cloudlet_never_upgrades`.
- **It showed** so: After an upgrade from 2a105fa, a cloudlet got a new disk, and so ran its installed 2a105fa again. It waited for its mirror for good, and was never sent the release.
- **Cause:** The mirror's extracts named format 6, though their records were those of format 5.
- **Fix:** Extracts name format 5.
- **Test:** `store.TestAnExtractNamesAFormatThatTheLastReleaseReads`.
- **Cost:** None.
- **Left:** 2a105fa cannot read a row that this release imported with marks or remarks. If the log has one, install the new program at that cloudlet.
