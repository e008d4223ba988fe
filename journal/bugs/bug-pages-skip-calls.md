# Exports and pages skipped rows that were just raised

- **Found by** model testers of the calls and the connectors.
- **It showed** so: A third of the exports of 3,000 rows lacked some that were open throughout.
- **Cause:** Pages went by a key that a raise moved to the top.
- **Fix:** An open row keeps its key. The index notes every move, and a listing shows a moved row where it stood when the listing began.
- **Tests:** `calls.TestPagesHoldEachRowOnceWhileRowsMove`.
- **Cost:** About 30 bytes of index a move. A `next` from before the upgrade, or 300,000 moves old, gets a 400.
- **Tried or rejected:** One snapshot for a whole export would let a slow reader hold the store open, and does nothing for pages.
