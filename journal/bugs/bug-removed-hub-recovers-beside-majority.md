# A removed hub was recovered beside the running hubs

- **Found by** a model tester, with `removed_hub_recovers_beside_majority`.
- **It showed** so: It had been removed while it was down. `hubs recover` succeeded, and there were two leaders.
- **Cause:** The others refused its key, and it took that for silence.
- **Fix:** A hub that answers with an alert of TLS is running, so the command refuses.
- **Test:** `hubs.TestAHubThatWasRemovedWhileDownIsNotRecoveredBesideTheOthers`.
- **Cost:** None.
