# An incident stayed closed although a revision showed its event growing

**Found by** a model tester, with `late_growth_leaves_incident_closed`.

**Steps.** Use three cloudlets, epochs of 3 s and a window of 4.

1. Save three reports of a fire at p1, and close its incident.
2. Cut p0's link, or stop the hub, and save 200 more reports at p0.
3. Repeat the first three in each of six epochs, and then end the outage.

**How it showed.** A past epoch ranked the fire with 203 reporters. The incident stayed closed, and nothing was announced as late. Without the outage, the incident reopens.

**Cause,** from reading the code. `Ledger.grownIn` looks only at the latest epoch, and `announceLate` only at events that are new to a ranking.

**Fix.** Every ranking can reopen an incident, also a revision or that of a missed epoch. For an epoch before the closing, the event must also have over twice the reporters that rankings had shown for that time, since it may have dwindled before it was closed.

**Test.** `api.TestAPastEpochThatRevealsACrowdReopensAnIncident`.

**Cost.** Such a revision may read one earlier ranking from disk.
