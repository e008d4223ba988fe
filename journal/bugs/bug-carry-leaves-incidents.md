# A switch with --carry left the incidents behind

- **Found by** a model, in [a technician's season](../a-technicians-season.md).
- **It showed** when an engine was at an incident, and the next operation had no word of it.
- **Cause:** Incidents follow events, and a switch forgets those.
- **Fix:** Each incident that a person has acted on and not closed goes along as its handlings. Its event is remembered as a faded one, as after a restore, so new reports give it the same ID.
- **Wrong at first:** Its version began again, so a stale `seen` could replace a colleague's team. A model tester showed that with `carried_incident_takes_stale_seen`. The first handling now counts the steps that stay behind.
- **Cost:** It has no rank until it is reported again, and loses a title that a ruling gave it. A word on an incident that overtakes the switch has that tried again.
- **Test:** `outage.TestACarriedIncidentKeepsItsTeamAndGetsItsEventBack`.
