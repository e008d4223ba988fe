# Removing photos undid an all-clear

- **Found by** a model, as part of the bug in bug-added-photo-changes-the-vote.md.
- **Showed as:** a report whose photos were removed after its sender's all-clear voted again.
- **Cause:** each change of photos is saved as a correction, which is its sender's newest word. Only additions were checked for that. A photo added to an all-clear likewise ended a later report.
- **Fix:** one check for every version that only changes photos. It is refused, with a note, if the report has left the window or its sender may since have said the opposite. An all-clear of another trouble at a named place does not stop it.
- **Tests:** `intake.TestRemovingPhotosDoesNotUndoAnAllClear`, `TestAPhotoOfAnAllClearDoesNotEndALaterReport`, `TestPhotosAreRemovedAfterAnAllClearOfSomethingElse`.
- **Cost:** the photos of such a report can be removed only by taking it back.
