# A photo that was removed went on placing a plea

- **Found by** a model tester of the pages. 62bce8a was right.
- **It showed** so: A call stayed 41 km off, at the GPS of a photo that its sender had removed. If the photo had not placed it, the next correction moved it there.
- **Cause:** A version that only changed photos was sent to the hubs only if it gained a position. And the next version inherited the position of photos that were gone.
- **Fix:** A version that loses or changes its photos' position is a correction like any other. A position is inherited only along with photos.
- **Still wrong then,** on real processes: a row kept the position if the version had no other, as it keeps a device's pin. A form has no such pin, so its correction now takes the position along.
- **Tests:** `alarm.TestAFormsCallHasAPhotosPositionOnlyWhileItHasThePhoto`, `alarm.TestACallLeavesThePositionOfAPhotoThatIsRemoved`, `intake.TestARemovedPhotosPositionDoesNotComeBackWithACorrection`.
- **Cost:** Removing a photo that has a position opens the call's row again.
