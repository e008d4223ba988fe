# One phone's rows went to two cloudlets

- **Found by** a model tester of the connectors.
- **It showed** so: Twelve phones were 20 reporters, and an address missed its call.
- **Cause:** Rows with a position went to the nearest cloudlet, and others by a hash.
- **Fix:** A row with a reporter goes by the reporter's hash alone.
- **Tests:** `importer.TestASendersRowsReachOneCloudletOldestFirst`.
- **Cost:** Those rows do not go to the nearest cloudlet. Going by a sender's first position was dropped, since it differs from file to file.
