# An unranked part of a split got no incident

**Found by** a model tester, with `unranked_split_part_has_no_incident`.

**Steps.** Use epochs of 3 s, a window of 60 and `--k 2`.

1. Save one fire's reports in groups of 60 and 20, 100 m apart, and another event of 40.
2. Pin and assign the fire's incident. Split the fire by position.
3. Save two more events of 50, and resolve the larger part.

**How it showed.** The smaller part was not in `/v1/incidents`, and its own path gave 404. With `--k 3`, it is ranked at first, and stays open with the pin and the owner.

**Cause,** from reading the code. `incident.Record.All` lists only events that were ranked or have a handling with `About`. An inherited pin gives neither.

**Fix.** A split makes its new part an incident, if someone had acted on the whole and it is not closed.

**Test.** `api.TestAPartOfWorkInHandIsAnIncidentThoughItIsNotRanked`.

**Cost.** Commanders have more incidents to close. Earlier splits get theirs at the upgrade.
