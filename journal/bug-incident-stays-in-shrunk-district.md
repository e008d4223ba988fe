# An incident without a position stays in a district that has shrunk

- **Found by** a model's reading of [the fix for districts that are gone](bug-incident-in-vanished-district.md).
- **It shows** so: New borders give all of a district's cloudlets to another, and leave it a strip. The other district's list lacks the old incident.
- **Cause:** Such an incident is placed anew only if its district's ID is gone. That entry says why.
- **Test:** `api.TestAnIncidentWithoutAPositionFollowsItsCloudletsOutOfADistrictThatShrinks`, marked as open. In its control, the strip has a new ID.
- **Fix:** None was tried.
