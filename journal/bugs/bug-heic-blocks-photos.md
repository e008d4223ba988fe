# One malformed HEIC blocked all reports with photos

**Found by.** A model tester of the store.

**How it showed.** After a file of 1.3 million boxes and as many references, later reports with a photo got no answer for hours.

**Cause.** The primary item was searched for once for each reference, while the upload held all the room for examining photos.

**Fix.** It is found once. The other readers of headers were read for the same mistake, and have none.

**Test.** `photo.TestAnyUploadIsExaminedInLinearTime`, with nine repetitive files of the largest size.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
