# One sender's 5,000 pleas stalled the districts' lists

- **Found by** a model tester (`one_reporter_stalls_districts_boards`).
- **It showed** so: Each list of two districts took about 40 s, and the region's commander waited behind them.
- **Cause:** For each row, a district's list reads the histories of the sender's related rows. It did so by `Register.Row`, which also counts all of that sender's open rows.
- **Fix:** `Register.History` reads only the history.
- **Test:** `calls.TestAHistoryCostsNothingForEachOtherRowOfItsSender`.
- **Cost:** None.
