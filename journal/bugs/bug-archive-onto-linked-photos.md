# An archive deleted the only copy of each photo

**Found by** a model tester, with `archive_onto_linked_photos`. The node's `photos/` was a link to the archive's folder.

**Cause.** Each photo was written over itself, and then deleted.

**Fix.** An archive within the folder of photos is refused, and so is a copy that is the photo itself.

**Test.** `TestAnArchiveThatIsTheFolderOfPhotosIsRefused`.

**Cost.** None.
