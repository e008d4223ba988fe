# An incident without a position stays in a district that has shrunk

- **Found by** a model's reading of [the fix for districts that are gone](bug-incident-in-vanished-district.md).
- **It shows** so: New borders give all of a district's cloudlets to another, and leave it a strip. The other district's list lacks the old incident.
- **Cause:** Such an incident is placed anew only if its district's ID is gone. That entry says why.
- **Fix:** It goes to the district whose cloudlets had most of its score, by its last ranking's snapshot. Reading thousands of those would hold up a ranking, so that is done for incidents which a person has in hand, or which were ranked in the 48 epochs before the change.
  Any other leaves a district that has no cloudlet left. Only events that faded under an earlier release need either.
- **Tests:** `api.TestAnIncidentWithoutAPositionFollowsItsCloudletsOutOfADistrictThatShrinks`, which was marked, and `TestAnIncidentWithoutAPositionGoesWithTheCloudletThatHadMostOfIt`.
- **Cost:** One read of a snapshot for each such incident, after new borders.
