# A second correction at another cloudlet lifts a closing

**Found by** a model tester, with `second_correction_lifts_closing`. It was [fixed later](../one-owner-for-a-closing.md).

**Steps.** Resolve a fire that was reported at p0. Its reporters correct their reports at p1, and again later. Once the first corrections have left the window, the fire is back.

**Cause.** Only the first correction, and p0's note of it, show them as [earlier reporters](bug-correction-elsewhere-lifts-closing.md). Both fade.

**Failed attempt.** "Try taking the correction of a faded report for a repeat" also hid a new person, who had corrected an old report of something else to the fire. The two windows are alike, and in doubt the danger stands.

**Test:** `rulings.TestASecondCorrectionElsewhereLiftsNoClosing`.
