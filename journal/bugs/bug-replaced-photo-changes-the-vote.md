# A photo in place of another moved a report, or undid its all-clear

- **Found by** the model that checked [the fix for added photos](bug-added-photo-changes-the-vote.md).
- **It showed** so: With "Remove the photos sent before" ticked, the new photo's GPS moved the report, and its words were saved again after an all-clear.
- **Cause:** The checks ran only if the earlier photos were kept.
- **Fix:** They run whenever a version only adds photos.
- **Test:** `intake.TestAPhotoInPlaceOfAnotherMovesAndRevivesNothing`.
- **Cost:** None. Sending the same words only to remove photos is still the sender's newest word.
