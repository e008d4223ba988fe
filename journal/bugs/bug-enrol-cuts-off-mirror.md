# A new key cut a cloudlet off from its mirror

- **Found by** model testers of the core and the operator's tools.
- **It showed** so: `crest enrol --replace` wrote a file without the mirror, or one that the mirror refused, and said nothing.
- **Cause:** The mirror pins the cloudlet's key, and only the cluster's folder knows of mirrors.
- **Fix:** With the folder, the command names the mirror's new file. With only the old file, it refuses. With neither, it refuses if the hubs know of a mirror: a cloudlet's hello says so, and its mark keeps that.
- **Tests:** `TestDeployments`, "a lost cloudlet is a fault, and its mirror is not forgotten"; `hubs.TestANewKeyFromAfarLeavesOutNoMirror`.
- **Cost:** The operator must still install the mirror's file. The hubs know nothing of a mirror that was added since the cloudlet last called, nor of its gateways or https; the command says so.
