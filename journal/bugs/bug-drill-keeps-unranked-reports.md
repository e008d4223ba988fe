# Real reports that a drill had not ranked were ranked by nobody

- **Found by** [the outside recorder](../proof-by-an-outsider.md), with 28 reports.
- **It showed** when a drill ended while a cloudlet was away or behind.
- **Cause:** A drill kept all that lay before its end.
- **Fix:** It keeps what it has counted and what was played in it. The hubs keep the gaps that may hold real reports.
- **Cost:** The next operation may publish empty rankings for the drill's epochs while it works those gaps off.
- **Test:** `store.TestARealReportThatNobodyHasRankedOutlastsADrill`, and the plain model of a log, which now wants this too.
