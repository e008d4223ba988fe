# Two guests of a small link were both left out

**Found by** a model tester, with `relayed_guest_starves`.

**Steps.** Use five cloudlets behind 600 ms links, with epochs of 10 s. Make p0, p1 and p2 neighbours, and give p2 a budget of 12,000 bytes.

1. Cut the uplinks of p0 and p1.
2. Save about 50 reports and one plea at each cloudlet in each epoch.

**How it showed.** In three runs of three, both guests were missing from every later ranking. In two runs, one guest's pleas stalled too, once for 90 s, until the run ended. One guest alone counts in every ranking, as do two behind a large budget.

**Cause,** from reading the code. Probably `emitGuest`, which drops whatever exceeds the host's room for photos. The guests' resent ranking messages then use that room up, and none is kept for calls. This is not traced.

**Open.** It has no fix or Go test yet.
