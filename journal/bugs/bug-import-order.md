# An old all-clear was sent after a newer plea

- **Found by** model testers of the connectors and the clients.
- **It showed** so: In a log sorted newest first, and in one that repeated a ticket's number, trapped callers were marked all clear.
- **Cause:** Rows went in the file's order, and those with a taken id after all others.
- **Fix:** Rows are sorted by time. Ids are settled by asking before a round is sent.
- **Tests:** `importer.TestASendersRowsReachOneCloudletOldestFirst`, `importer.TestAnOlderRowThatIsAddedToAFileCancelsNoNewerCall`, `importer.TestALongFileIsSortedOnDiskAndLosesNothing`.
- **Cost:** A file that is out of order is sorted in a temporary file past 10,000 rows; in memory it took 7 KB a row. For an older file, or an older row that joins a file, see [that bug](bug-import-older-file.md).
