# "Taken back" at another station took nothing back

- **Found by** a model tester of the clients.
- **It showed** so: The receipt was green, and the report stayed ranked.
- **Cause:** The form's own count of versions was trusted when the log had none.
- **Fix:** Unless the log is held, the receipt says that the earlier report is not here.
- **Tests:** `intake.TestAnotherStationDoesNotSayThatItTookAReportBack`.
- **Cost:** None.
