# A switch after an upgrade took an all-clear away

- **Found by** a model tester of upgrades, at a068aee3.
- **It shows so:** After an upgrade from 62bce8a or 068a042, `--carry` turned a caller's all-clear into a plain follow-up, and the row was grave again. It showed in 3 of 3 runs, and not from 2a105fa or later. One caller alone does not show it.
- **Cause:** Not traced.
- **Open.** No fix was tried, for lack of time.
