# A damaged photo was lost unannounced

**Found by** a model tester, with `damaged_photo_unannounced`. The cloudlet had no mirror.

**Cause.** Only a mirror's keeper listened for damaged photos.

**Fix.** A photo that fails its checksum counts as one loss, and is renamed to end in `.damaged`.

**Test.** `TestADamagedPhotoIsOneLossAndAnArchivedOneIsNone`.

**Cost.** The cloudlet is `data-lost` until `crest accept-loss`, as the manual says.
