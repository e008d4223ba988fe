# Joined exports were imported one log after another

- **Found by** the model that fixed the importer, in its own review.
- **It showed** so: In a test, a sender's older word from the second cloudlet was saved after their newer one from the first.
- **Cause:** An export was sent in the file's order, which is right only within one log.
- **Fix:** Several logs are merged by `received`, each in its own order.
- **Tests:** `importer.TestJoinedExportsGoByTheHubsClockAndEachInItsLogsOrder`.
- **Cost:** Such a file is sorted, on disk past 10,000 rows.
