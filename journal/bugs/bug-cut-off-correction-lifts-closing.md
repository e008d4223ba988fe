# A correction lifts a closing while its first cloudlet is cut off

**Found by** a model tester, with `correction_at_cut_off_site_lifts_closing`. It was [fixed later](../one-owner-for-a-closing.md), by choosing the other of the two histories below.

**Steps.** Resolve a fire that was reported at p0. Cut p0 off. One of its reporters corrects their report at p1.

**Two histories.** In the first, the corrected report is one that the ruling closed. In the second, the fire has broken out again: a new person reports it at p0 after the cut, and then walks to p1 and corrects that.
The correction names only an `id`, and senders' names never leave p0. So the hub and p1 have the same bytes in both. The second must rank the fire, so the first does too.

**What limits the harm.** That ranking is partial. If p0 is back within 24 epochs, the closing [holds again](bug-delayed-correction-lifts-closing.md).

**Test:** `rulings.TestACorrectionElsewhereLiftsNoClosingWhileItsCloudletIsCutOff`.
