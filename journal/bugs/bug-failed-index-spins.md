# A full disk left the index of calls spinning

- **Found by** seed 400142 of the simulator, which still ran after ten minutes.
- **It showed** so: While a cut-off cloudlet's disk was full, one goroutine looped without waiting. On a real node that takes a whole core.
- **Cause:** Pebble repeats a failed flush at once. The pause was in the creation of a table, and a flush of nothing writes only the manifest.
- **Fix:** A store that has failed pauses at each error in the background, whatever the file. That replaces the pause at tables.
- **Tests:** `calls.TestAStoreThatCannotSyncItsManifestDoesNotSpin`. The seed now keeps every promise.
