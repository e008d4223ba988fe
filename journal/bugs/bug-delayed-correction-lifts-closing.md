# A delayed correction lifts a closing

**Found by** a model tester, with `correction_at_cut_off_site_lifts_closing`.

**Steps.** 30 people report a fire at p0. Resolve it. Cut p2 off, or stop the hub, for four epochs. Meanwhile one of the 30 corrects their report at p2.

**How it showed.** After the outage, complete rankings had the fire with one reporter, and its incident was open. Without an outage, or after a mark-false, it stayed closed.

**Cause,** from reading the code. `tally.sumOf` gives the first cloudlet one epoch to hear of a correction. The later cuts of an outage have a visitor and nobody who has departed, and a return in a complete ranking is final.

**Fix.** The step notes the epoch in which the hubs or a cloudlet came back. No visitor is new in that epoch, the next, the 10 s after those, or a revision of an earlier one.
A new person whose first report was of the event still brings it back then, since that report counts until its cloudlet hears.

**Cost.** A new person who comes only by a correction brings the event back two epochs later, or six while outages go on.

**Wrong guess.** A gap in the epochs does not show every outage. The script with a stopped hub still failed, since a hub catches up on a few seconds in order. Such a step now records that it is `overdue`.

**Limit.** A longer backlog of corrections, or an outage that ends just after a run of others, can still lift the closing. Without that bound a fleet whose links always flap would never count a visitor.

**Test:** `rulings.TestACorrectionElsewhereLiftsNoClosingThoughItIsHeardLate`.
