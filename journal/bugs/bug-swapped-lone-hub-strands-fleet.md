# Removing a hub cut off the fleet

- **Found by** two model testers, with `record/swapped_lone_hub_strands_fleet`, `members/replacing_hub_strands_fleet` and `members/remove_strands_cloudlet_just_lost`.
- **It showed** so: A lone hub was replaced within an epoch. `hubs remove` succeeded before the cloudlets had heard of the new hub, and they were never counted again.
- **Cause:** The guard looked for evidence of harm, in the last ranking's missing cloudlets. It took every other cloudlet for informed.
- **Fix:** The leader now needs evidence of safety for every cloudlet in service. A cloudlet says which hubs it has on disk, on each link and after each change. If it has not linked to this leader, it must have been enrolled, or counted in an epoch that began, after a staying hub was added. Changes are dated by the fleet's clock for that. A cloudlet whose `--hubs` names only departed hubs is stranded too.
- **Rejected:** Counting a list as known once it is sent. A spent budget can hold it back for an epoch.
- **Tests:** `hubs.TestALoneHubLeavesOnlyOnceEveryCloudletKnowsItsSuccessor` and `TestAFleetFollowsALoneHubsPromptReplacement`.
- **Cost:** `remove` may be refused for an epoch after a lone hub's `add`.
- **Not covered:** A firewall between a cloudlet and a hub that it knows.
