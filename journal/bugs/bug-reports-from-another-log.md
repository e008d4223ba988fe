# An event's list of reports came from another log

- **Found by** model testers of clients' records and the calls.
- **It showed** so: It said `complete` while its cloudlet was `data-lost`, and was empty or held other reports.
- **Cause:** The cloudlet counted its new log under the old cuts.
- **Fix:** A recount carries the hub's mark of the log, and is refused unless the log passes through it. After an accepted loss the cloudlet is named without being asked.
- **Tests:** `test.TestAnEventsReportsNameACloudletThatHasLostThem`.
- **Cost:** Version 3 of the photo protocol. After an accepted loss, older rankings list none of that cloudlet's reports, even intact ones.
