# A second carrier put the first one's reports out of the rankings

**Found by** a model tester, with `second_carrier_drops_first`.

**Steps.** Use three cloudlets, epochs of 3 s and a window of 60.

1. Save 30 reports of a fire at p0, and import p0's export at p1.
2. Empty p0's folder, start it, and accept the loss. Save 40 reports of another fire there.
3. Export p0 again, retire it, and import that export at p2.

**How it showed.** All eight complete rankings that were read lacked the first fire. If both exports go to p1, they have both fires.

**Cause,** from reading the code. Only one carrier counts a cloudlet's reports. Once each has counted once, `custody.whoseTurn` stays with the one that has the most.

**Open.** It has no fix or Go test yet.
