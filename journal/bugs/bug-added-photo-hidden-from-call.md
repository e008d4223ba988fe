# A call lacked the photo that a program had added

**Found by** a model tester, with `added_photo_hidden_from_call`. Only the name of that find survives, so the case was worked out from the code.

**Cause.** The hub looked for added photos only in the form's calls, and the cloudlet followed only the form's ids.

**Fix.** The hub asks about any sender's first messages, and the cloudlet follows the report's family.

**Test.** `TestACallHasThePhotosThatAProgramAddsByCorrections`, for the cloudlet's part.

**Cost.** Up to ten more questions when a commander asks for photos.
