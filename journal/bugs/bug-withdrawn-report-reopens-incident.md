# A withdrawn report reopens an incident

- **Found by** a model tester, with `withdrawn_report_reopens_incident`. It is right at 537fd44b.
- **Steps:** Ten people report a fire at p0. Close its incident. A new person sends a report and its withdrawal to p0, in one batch. Three of the ten report again in each epoch.
- **It showed** so: A window later the incident was open, though no ranking had counted the new person. Without that person it stays closed.
- **Cause,** from reading the code: `reporters.Search` reads each report by itself, and follows no correction.
- **Fix:** The search drops a report that was corrected within the stretch that it reads, and takes the copies of a forward for one voice. The script is right now.
- **Test:** `reporters.TestAReportThatIsWithdrawnAtOnceMakesNoNewReporter`, which was marked.
