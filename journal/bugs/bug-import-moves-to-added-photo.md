# Importing an export moved a report to the GPS of a photo that was added later

- **Found by** a model tester of the pages.
- **It showed** so: The event was 56 km off at the other cloudlet.
- **Cause:** That version has no position on purpose, and the cloudlet that took the import filled it in from the photo.
- **Fix:** A form's later version keeps the position that it comes with, or none.
- **Tests:** `intake.TestAnImportedVersionIsNotPlacedByThePhotoThatItAdded`.
- **Cost:** None.
