# A call that repeated a withdrawn one could stop the hubs' sorting

- **Found by** `calls.TestAnyEntriesSortIntoRowsThatAddUp`, after 13,000 cases. No release had it.
- **It showed** so: A row had a call that named a site, and one without words. The first was taken back, and a stranger sent the same words. Reading the row failed.
- **Cause:** The check for an echo read the row's newest words, and it had none left.
- **Fix:** Such a row takes no echo.
- **Tests:** `calls.TestAStrangerEchoesARowWhoseOnlyWordsWereTakenBack`.
- **Cost:** None.
