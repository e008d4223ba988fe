# A delayed correction lifts a closing

**Found by** a model tester, with `correction_at_cut_off_site_lifts_closing`. It is open.

**Steps.** 30 people report a fire at p0. Resolve it. Cut p2 off, or stop the hub, for four epochs. Meanwhile one of the 30 corrects their report at p2.

**How it showed.** After the outage, complete rankings had the fire with one reporter, and its incident was open. Without an outage, or after a mark-false, it stayed closed.

**Cause,** from reading the code. `tally.sumOf` gives the first cloudlet one epoch to hear of a correction. The later cuts of an outage have a visitor and nobody who has departed, and a return in a complete ranking is final.

**Test:** `rulings.TestACorrectionElsewhereLiftsNoClosingThoughItIsHeardLate`.
