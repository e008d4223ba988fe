# A full disk hung a hub

- **Found by** a model tester, with `members/full_disk_hangs_hub`, after a model's review.
- **It showed** so: The hub served nothing, logged no error, and ignored SIGTERM, while its ledger still had room.
- **Cause:** A failed flush of the index of calls stopped the hub. Closing the index asked for another flush, which waited in Pebble's write stall.
- **Fix:** The index never stalls a write, and waits out a full disk: its tables stay in memory until 64 MB, or a tenth of the disk, are free. That leaves the reserve to the ledger. Closing and checkpoints do not wait for room. In the script, the hub now takes all 45,000 calls.
- **Also:** A start on a nearly full disk deleted a sound index. `durable.IsPassing` now names the errors that say nothing against the files, and those delete nothing.
- **Rejected:** A deadline on closing alone. The hub would exit, derive the same calls, and fail the same flush at every start.
- **A mistake on the way:** Holding back tables was not enough. A write of the manifest can meet the full disk too, which Pebble takes for fatal. Such writes now wait as well.
- **Tests:** `calls.TestAStoreOnAFullDiskTakesWritesAndCloses` and `TestAFullDiskIsNotTakenForDamageOfTheIndex`.
- **Cost:** While the disk is full, memory grows with the calls, until the ledger has used up its room. A restart derives those calls again.
