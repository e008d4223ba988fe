# Columns of Kobo and Open311 were misread

- **Found by** a model tester of the connectors.
- **It showed** so: Families lay at the desk where the form was opened, choices ranked as "Incident at 1", and a form's question replaced the text.
- **Cause:** The first of two equal columns won; a choice's 0 or 1 was a tag; `attributes` was unwrapped even as a list.
- **Fix:** `start-geopoint` counts only if nothing else gives a place, and other rival positions refuse the file. Choices become tags. Only an object is unwrapped.
- **Tests:** `importer.TestEveryRowIsReadAsItWasMeant`, `importer.TestAFileThatCanBeReadInTwoWaysIsRefusedUntilAFlagSettlesIt`.
- **Cost:** A file with two scenes a row needs `--column`.
