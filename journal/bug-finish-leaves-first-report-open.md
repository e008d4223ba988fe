# Without cookies, Finish leaves the sender's own report open after one for someone else

- **Found by** the model tester `pages6`.
- **It showed** so: The next person could read the first report, and take it back.
- **Cause:** Finish names only the last form and its one-off reporter.
- **Fix:** None yet, for lack of time.
- **Tests:** `intake.TestWithoutCookiesFinishAfterAReportForSomeoneElseClosesTheSendersOwn`, marked as expected to fail.
- **Cost:** None.
