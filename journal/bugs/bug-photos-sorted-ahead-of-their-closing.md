# Photos were sorted before their closing's scope was stored

- **Found by** a model tester, by reading, and then on real processes. It came with "Sort a ranking's photos while its commit waits", and was never released.
- **It showed** in three runs of three: resolve one fire and, in the same epoch, give another its name with `add-alias`. In that ranking the leader showed the first fire's photo under the second, since it was sorted without its census.
- **Cause:** A new closing's scope is only in that ranking's snapshot. The early sort asked the ledger for it, which did not have it yet, and the archive gives an empty scope for a lost one, with no error.
- **Fix:** Such a ranking is sorted once it is stored. Handing the sort the pending scopes would keep the gain, but would put scopes that may never be committed into the archive's cache.
- **Cost:** That ranking's first read waits for the sort, 10 to 150 ms in a region.
- **Test:** `ledger.TestARankingThatBringsTheScopesOfClosingsIsSortedOnlyOnceItIsStored`. It checks only the order of the work. The tester's script passed once with the fix.
