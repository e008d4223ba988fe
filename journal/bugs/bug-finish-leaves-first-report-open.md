# Without cookies, Finish leaves the sender's own report open after one for someone else

- **Found by** a model tester of the pages.
- **It showed** so: The next person could read the first report, and take it back.
- **Cause:** Finish names only the last form and its one-off reporter.
- **Fix:** Finish also closes the name that the device had until then, and the sender who opened the form. Behind a gateway the device has no name, which a check on real processes showed.
- **Tests:** `intake.TestWithoutCookiesFinishAfterAReportForSomeoneElseClosesTheSendersOwn`, `TestBehindAGatewayFinishAfterAReportForSomeoneElseClosesTheSendersOwn`.
- **Cost:** Two phones without cookies that share an address and a browser's name close each other's reports to corrections.
