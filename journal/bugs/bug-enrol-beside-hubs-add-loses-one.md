# Two commands at once lost a node from the folder

- **Found by** a model tester, with `enrol_beside_hubs_add_loses_one`.
- **It showed** so: `hubs add` ran during some enrolments. All succeeded, but `cluster.json` lacked a node, which `reissue` then passed over.
- **Cause:** Only enrolments locked the folder.
- **Fix:** Loading the folder for a change takes the lock. A command that has waited goes by the folder's roster, if that is newer than the one it heard.
- **Test:** `hubs.TestCommandsThatRunTogetherAllLeaveTheirNodesInTheFolder`.
- **Cost:** Such commands take turns.
