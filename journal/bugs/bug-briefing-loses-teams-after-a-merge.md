# The briefing lost teams after a merge or a split

- **Found by** a model tester in Chromium.
- **It showed** after an assigned event was merged with an untouched one, or split. It kept its owner, but was not among those "taken up". With two owners, the print said "several ow…".
- **Cause:** Such an incident is open on purpose, since nobody has looked at the whole. The briefing asked only for those assigned or on scene. Its cell began with the status and two words of its own.
- **Fix:** `/v1/incidents?taken` leaves out only the open ones without an owner. The cell names the team first, and is wider for several.
- **Tried first:** a wider column for every row. It cut all 25 titles to two words. A mark for owners in the stored book would be quicker than working out the handled families at each request, but changes a stored format.
- **Tests:** `board.TestTheBriefingHasEachTeamAfterAMergeOrASplit`, and `incident.TestIncidentsFollowWhatHappensToTheirEvents`, which now draws that filter.
- **Cost:** A briefing replays each family that has both a handling and an open incident: in one run each, 8 ms for 500 of 30,000 incidents, and 59 ms for 5,000 of 300,000. Teams' names of over about 35 letters together are still cut on paper.
