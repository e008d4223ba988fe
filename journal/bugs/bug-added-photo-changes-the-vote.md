# Adding a photo moved a report, or undid its all-clear

- **Found by** a model tester of the form.
- **It showed** so: A photo's GPS from 5 km away moved the event, and the repeated words became the sender's newest.
- **Cause:** A later photo is saved as a correction, which took the photo's position.
- **Fix:** A later photo gives a position only to a report that has no place. It is refused once its sender has said that something is over.
- **Tests:** `intake.TestAnAddedPhotoClaimsAndChangesNothingElse`.
- **Cost:** A scan of the log since the report.
