# An import ignored the operator's token, and sent rows to a retired cloudlet

- **Found by** a model tester of the operator's tools.
- **It showed** so: After the folder's first token was revoked, `--dir` got no fleet from a running hub, and 21 rows went to a retired cloudlet.
- **Cause:** Only the import did not read `$CREST_TOKEN`.
- **Fix:** The hubs get it. Cloudlets do not.
- **Tests:** `outage.TestAnImportAsksTheHubWithTheOperatorsToken`.
- **Cost:** None.
