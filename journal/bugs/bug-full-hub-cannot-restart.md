# A hub with no byte free could not restart

- **Found by** a model tester, beside `add_stops_hub_with_full_disk`.
- **It showed** so: The hub exited at each start with "no space left on device".
- **Cause:** Its reserve has no name, so whatever filled the disk took that room once the hub stopped. The ledger and the index of calls both write as they open.
- **Fix:** A file of ballast outlasts the process, and each start on a full disk frees half of it. An index that still cannot open is derived in memory.
- **Tests:** `hub.TestAHubOpensItsFolderEachTimeThatNoByteIsFree`.
- **Cost:** 4 MB in each folder. The ballast runs out after several such starts, and is renewed once there is room.
- **A failed attempt:** The index in memory alone, in "Guard a cancellation, tokens, a full disk's start and the ledger's commands". On a real full disk the ledger failed first.
