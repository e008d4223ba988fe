# Rows were imported to a retired cloudlet

- **Found by** the model tester `operator`.
- **It showed** so: 21 rows were "saved", and were never ranked; the call among them never arrived.
- **Cause:** The importer took the cloudlets from cluster.json, which knows nothing of retirement.
- **Fix:** `--dir` asks a hub for the fleet, and routes around retired and revoked cloudlets. Rows of the others keep their cloudlets.
- **Tests:** `importer.TestARetiredCloudletGetsNoRow`, `importer.TestAClustersRetiredAndRevokedCloudletsAreKnown`.
- **Cost:** One request. With no hub in reach, or with `--to`, the import cannot know: to itself a retired cloudlet looks like one that is cut off. With `--dir` it says so. `outage.TestAnImportIntoARetiredCloudletFails` shows both, marked.
