# A photo hidden in an ended operation showed again at another size

- **Found by** a model tester, who tried to break the fix in `bug-ended-operation-serves-hidden-photo.md`.
- **It showed** when the same picture, one row of pixels shorter, was ranked and served in the running operation.
- **Cause:** The hiding was committed to the running ledger, which took a photo's look from its own items, and had none of that photo.
- **Fix:** A hiding made in an ended operation carries the photo's shot. `/v1/hidings` leaves that out.
- **Test:** `api.TestTheRunningOperationKeepsTheLookOfAPhotoHiddenInAnEndedOne`.
- **Cost:** One optional field in the ledger's fact. The look is known only while the ended ledger has an item of the photo, as in the running one.
