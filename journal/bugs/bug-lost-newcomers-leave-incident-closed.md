# An incident stays closed if its new reporters' cloudlet fails

- **Found by** a model tester, with `newcomers_cloudlet_dies_incident_stays_closed`. It is right at 537fd44b.
- **Steps:** Use a window of 8 epochs. Ten people report a fire at p0. Close its incident. Five new people report it at p1, and a complete ranking counts 15. Kill p1, or replace its disk. Three of the ten report again in each epoch.
- **It showed** so: After 14 epochs the fire was ranked, and its incident was closed. If p1 stays up, the incident reopens.
- **Cause,** from reading the code: The hub first asks for new reporters a window after the closing. It asks only the cloudlets that are counted then, and they answer from their logs.
- **Fix:** The leader [asks from the closing on](bug-missed-newcomers-leave-incident-closed.md), and remembers. The script is right now.
- **Test:** `inquiry.TestANewReporterReopensAnIncidentThoughTheirReportIsLostLater`, which was marked.
