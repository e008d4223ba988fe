# A reload brought back a photo that had been removed

- **Found by** a model tester, with `reload_restores_removed_photo`: add a photo, remove it with the form, and reload the receipt that sent it.
- **Cause:** An upload was new if the newest version lacked it.
- **Fix:** An upload is left out if a version later than its page has removed it. The page for photos now names its version, so a new page can add the photo again.
- **Test:** `intake.TestAReloadBringsBackNoPhotoThatWasRemoved`.
- **Cost:** None.
