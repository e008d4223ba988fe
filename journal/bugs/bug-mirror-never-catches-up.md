# A mirror never caught up over a link that kept breaking

**Found by.** A model tester of the core.

**How it showed.** 60 MB of photos never crossed a link that broke every 15 s.

**Cause.** Each connection sent all of an extract's photos again.

**Fix.** The cloudlet asks whether the mirror has each photo.

**Test.** `mirror.TestAPhotoThatTheMirrorHasIsNotSentAgain`.

**Cost.** A round trip for each photo. The mirror's protocol is 3.

**Tried and failed.** Nothing.
