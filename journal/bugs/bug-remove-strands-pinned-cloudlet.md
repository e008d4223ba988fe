# `hubs remove` stranded a cloudlet that dials only that hub

- **Found by** a model tester, with `remove_strands_pinned_cloudlet`.
- **It showed** so: The refusal ended once the leader had restarted while the cloudlet was off.
- **Cause:** Only the leader's memory held the cloudlet's `--hubs`.
- **Fix:** The steward records those addresses in the ledger.
- **Test:** `hubs.TestALaterLeaderDoesNotRemoveTheOnlyHubThatACloudletDials`.
- **Cost:** One entry of the ledger for each change of a cloudlet's `--hubs`.
