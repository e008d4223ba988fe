# Photos were sorted before their closing's scope was stored

- **Found by** a model tester, by reading. It came with "Sort a ranking's photos while its commit waits", and was never released.
- **It could show** in the first ranking after an event was resolved or marked false. A closed report's photo or text was then sorted without its census, and could stand under another event if the same learning had moved its match.
- **Cause:** A new closing's scope is only in that ranking's snapshot. The early sort asked the ledger for it, which did not have it yet, and the archive gives an empty scope for a lost one, with no error.
- **Fix:** Such a ranking is sorted once it is stored. Handing the sort the pending scopes would keep the gain, but would put scopes that may never be committed into the archive's cache.
- **Cost:** That ranking's first read waits for the sort, 10 to 150 ms in a region.
- **Test:** `ledger.TestARankingThatBringsTheScopesOfClosingsIsSortedOnlyOnceItIsStored`. It checks the order of the work, and shows no wrong photo.
