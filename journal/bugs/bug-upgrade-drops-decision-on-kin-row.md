# An upgrade dropped a decision on a sender's first row

- **Found by** a model tester, with `upgrade_drops_decision_on_kin_row.py`.
- **It showed** so: Under 2a105fa, a phone sent two pleas and an address. After the upgrade, the first row had lost its owner or its closing.
- **Cause:** A rule that 2a105fa never had was kept for its entries. It added the address to the first row, so the old decision's version looked stale.
- **Fix:** That rule is deleted, and `isPlacedBy`, which is as new, skips old entries.
- **Test:** `scene.TestAnEarlierReleasesAddressShowsInNoFurtherRow`. Three runs of 71 random conversations, with random decisions, were also upgraded on real programs, and compared row by row.
