# Rows were imported to a retired cloudlet

- **Found by** a model tester of the operator's tools.
- **It showed** so: 21 rows were "saved", and were never ranked; the call among them never arrived.
- **Cause:** The importer took the cloudlets from cluster.json, which knows nothing of retirement.
- **Fix:** `--dir` asks a hub for the fleet, and routes around retired and revoked cloudlets. Rows of the others keep their cloudlets.
- **Tests:** `importer.TestARetiredCloudletGetsNoRow`, `importer.TestAClustersRetiredAndRevokedCloudletsAreKnown`.
- **Cost:** One request.
- **Second fix:** With `--to`, or with no hub in reach, the import asks each cloudlet that has its rows whether a hub answers it, and fails if none does (`outage.TestAnImportIntoARetiredCloudletFails`). A cloudlet that is cut off hears the same whether it is retired or not, so the import saves the rows and exits with 1 for both.
