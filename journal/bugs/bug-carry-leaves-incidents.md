# A switch with --carry left the incidents behind

- **Found by** a model, in [a technician's season](../a-technicians-season.md).
- **It showed** when an engine was at an incident, and the next operation had no word of it.
- **Cause:** Incidents follow events, and a switch forgets those.
- **Fix:** Each incident that a person has acted on and not closed goes along as its handlings. Its event is remembered as a faded one, as after a restore, so new reports give it the same ID.
- **Wrong at first:** Its version began again, so a stale `seen` could replace a colleague's team. A model tester showed that with `carried_incident_takes_stale_seen`. The first handling now counts the steps that stay behind.
- **Cost:** It has no rank until it is reported again, and loses a title that a ruling gave it. A word on an incident that overtakes the switch has that tried again.
- **Test:** `outage.TestACarriedIncidentKeepsItsTeamAndGetsItsEventBack`.

## A merged incident fell apart

- **Found by** a model tester, with `merged_incident_falls_apart`.
- **It showed** so: E-1 (Engine 5) and E-2 (Boat 2) were merged by a ruling. After the switch, E-2 gave 404, and its scene came back as E-3 with no team. E-1's owner was one name, "Engine 5 + Boat 2".
- **Cause:** Only the whole's event was remembered, and a handling had no room for several teams.
- **Fix:** Each part that only a ruling holds goes along under its own ID, with the whole's history and a note that names the whole. The last handling keeps the pairs of owner and ticket.
- **Wrong at first:** A second switch flattened the pairs again, since the joined names were equal. The test showed that.

## A failed attempt: carrying the merge

The parts are separate incidents until they are merged again, which is `merge-ends-at-a-switch`.

"Carry an incident's merges and former IDs across a switch" began the next operation with a `merge` ruling for each pair. The handlings named all of the incident's IDs, so each stood once in the history, and the IDs that crest had merged away went along. The marked test and the first tester's script passed. A second model tester then showed two worse faults on real processes:

- The first step chose the survivor anew. With no reports yet that is the lower ID, so a large event could take a small part's ID and title.
- Until that step, up to an epoch, the incident was two. A commander who closed one found it `assigned` again after the merge, and a new team was added to the old one instead of replacing it. The new test had waited for the first ranking, and so hid this.

It was undone, since two incidents that both show the teams mislead less than a decision that does not hold.

The next attempt should put the merge's order into the first catalog, with its survivor first. That alone is not enough: an incident's replay learns of merges only from announcements, so by reading a `resolve` would close just one part. The switch must hand it those too.
