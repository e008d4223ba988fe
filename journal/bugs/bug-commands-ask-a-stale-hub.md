# Commands went by a hub that lagged

- **Found by** a model tester of the operator's tools.
- **It showed** so: Without a leader, `crest backup` asked only the first hub. `crest token revoke` revoked an earlier token of the name. `crest enrol` took a
  restored hub's older budget.
- **Cause:** Each read one ledger without asking how far it had come.
- **Fix:** Without a fresh hub, commands take the one with the most facts, and a backup says so. A revocation waits until the hub is level with the leader. A
  cloudlet whose key the hubs have lost keeps the link in its file.
- **Tests:** `client.TestWithoutALeaderTheHubThatHasComeFurthestIsChosen`; `api.TestAHubThatLagsRevokesNoTokenByItsName`. The last case has no test of its own.
- **Cost:** A revocation takes up to 0.2 s longer.
