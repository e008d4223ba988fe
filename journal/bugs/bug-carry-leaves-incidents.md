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
- **Left at first:** The parts were separate incidents, and merging them again showed each note twice. An ID that crest itself had merged away led nowhere.

## The merge ended at the switch

- **Fix:** The next operation begins with a `merge` ruling for each pair that the newest rulings join, by "crest". Its first step carries that out like any other, since a ruling may name faded events, and a commander can undo it. The handlings name all of the incident's IDs, so each stands once in the history. The IDs that crest had merged away go along with the remembered events.
- **Not chosen:** Putting the merge straight into the first catalog. The verifier and a restore would each need that order too, and the ruling already reaches both.
- **Wrong at first:** The pairs came from the catalog, so a merge that a commander had just undone or split, before any step, would have come back. They now come from the rulings in force.
- **Cost:** The parts show as two incidents until the new operation's first ranking, which announces the merge again. If neither is reported by then, the lower ID survives. A second switch before that ranking shows the notes twice.
- **Tests:** `outage.TestAMergedIncidentStaysOneWithItsTeamsAcrossASwitch`, `ledger.TestEachIDOfACarriedIncidentLeadsToItAndItsMergeIsRuledAgain`, `TestASwitchJoinsNothingThatACommanderHasJustParted`. The tester's script is right.
