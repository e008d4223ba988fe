# Photos in media/ cost their rows, and one refused row stopped an import

- **Found by** a model tester of the connectors.
- **It showed** so: ODK's rows with photos were refused though `--dry-run` passed. One 403 left 1,001 rows unsent on every try.
- **Cause:** Only the literal path was opened, and a 403 or a 202 was taken for no cloudlet's answer.
- **Fix:** Photos are looked for in `media/` too, also by a dry run. Any refusal in a batch is a bad row, and a held report is saved.
- **Tests:** `importer.TestPhotosAreFoundInMediaAndADryRunAgrees`, `importer.TestARefusedCorrectionCostsNoOtherRow`, `importer.TestAHeldReportIsSaved`.
- **Cost:** None.
