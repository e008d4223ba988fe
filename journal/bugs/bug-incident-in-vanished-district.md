# An incident without a position stayed in a district that was gone

- **Found by** reading the code.
- **It showed** so: after new borders, such an incident was in no district's list.
- **Cause:** Earlier releases forgot which cloudlets had heard of a faded event, and a responder's report may have only a district. Nothing placed those anew.
- **Fix:** If its district is gone, the incident goes to the one that has most of that district's cloudlets.
- **If the district only shrinks,** a responder's report stays in it, since its record is the same on either side of the new border. [An event's incident moves](bug-incident-stays-in-shrunk-district.md).
- **Test:** `api.TestAnIncidentWithoutAPositionFollowsItsCloudletsOutOfADistrictThatIsGone`.
- **Cost:** One pass over the fleet for each earlier set of borders, when such an incident is placed.
