# Status, verify, a copied folder and a 503 misled the operator

- **Found by** model testers of the operator's tools, the hubs and the core.
- **It showed** so: A cloudlet that was to retire later went unwatched. `crest status --dir` passed a dead fleet. `crest verify` called a right ranking wrong,
  and passed without a hub's ledger. A copied folder ran the original's nodes. A 503 lacked its headers.
- **Cause:** Each went by a stand-in: that a retirement exists, that a node has a URL, that a loss was accepted, that paths were mended in memory.
- **Fix:** They go by the term, the leader's links and the mark's hash. An absent ledger fails `crest verify`. `crest upgrade` and `crest up` save the mended
  paths. The headers are set before anything else.
- **Tests:** `api.TestACloudletThatIsToRetireLaterIsWatched`, `TestARefusalSaysHowFreshTheHubIs`; `cluster.TestAnUpgradeWritesACopysOwnCommands`; `TestHubs`,
  "verify skips the steps of a retired ...", "verify fails without ..."; `TestDeployments`, "a lost cloudlet is a fault ...".
- **Cost:** None.
