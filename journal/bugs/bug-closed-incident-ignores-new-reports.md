# A closed incident ignored new reporters, but reopened after an outage of the hubs

**Found by.** The manual admitted the first. A model tester found the second, with `hub_outage_reopens_closed_incident`.

**How it showed.** An incident that was closed while its event stayed ranked stayed closed, however many people reported it. Yet a hub that was down for a window reopened it, with a false `returned` step, although the same 20 people had kept it ranked throughout.

**Cause.** Only a gap between two rankings of an event reopened its incident, and epochs that nobody had ranked yet counted as a gap.

**Fix.** A closing records the event's reporters. The incident reopens when a ranking has over twice as many, or, a whole window later, more than as many. The ranking's hub decides that, and the step's fact records it.
Missed epochs count as time out of the ranking only once they are ranked and lack the event. A closing by an earlier release has no count, so an outage still reopens it.

**Tried and failed.** "Keep incidents' pages in order, and reopen a closed one that stays ranked for a window" reopened whatever was ranked a window after its closing. That undid a commander's word although nobody new had reported, which is the tester's complaint.

**New people who only replace earlier ones** raise no count, and at first reopened nothing. Each cloudlet now says whether an event has a reporter who is new in the epoch, and snapshots carry the last such epoch.
An incident reopens if its event is still ranked a window after the closing, and somebody new has reported it meanwhile. That costs one bit for each event in an answer. `outage.TestFewerButNewReportersReopenAClosedIncident` shows it.

**Tests.** `api.TestOnlyNewReportersReopenAnIncidentThatStaysRanked`, `api.TestAnOutageOfTheHubsIsNoAbsenceOfAnEvent`.

**Cost.** About 50 bytes for each closing. Once any incident has been handled, each ranking's commit first brings the incidents up to date. That was not timed.
