# An incident stayed closed although a revision showed its event growing

**Found by** a model tester, with `late_growth_leaves_incident_closed`.

**Steps.** Use three cloudlets, epochs of 3 s and a window of 4.

1. Save three reports of a fire at p1, and close its incident.
2. Cut p0's link, or stop the hub, and save 200 more reports at p0.
3. Repeat the first three in each of six epochs, and then end the outage.

**How it showed.** A past epoch ranked the fire with 203 reporters. The incident stayed closed, and nothing was announced as late. Without the outage, the incident reopens.

**Cause,** from reading the code. `Ledger.grownIn` looks only at the latest epoch, and `announceLate` only at events that are new to a ranking.

**Open.** It has no fix or Go test yet.
