# A cloudlet's new site moved its old events by 80 km

- **Found by** a model tester of the operator's tools.
- **It showed** so: Reports of a fire "here" followed the truck.
- **Cause:** The whole window was read by the newest site.
- **Fix:** Each report is read from the site at which it was saved, which [the log keeps](bug-moved-before-counted.md).
- **Tests:** `events.TestAMovedCloudletLeavesItsEventsWhereTheyWere`.
- **Cost:** As in that entry.
- **Tried:** keeping former sites in the hubs' rules, which know too little of when the move fell.
