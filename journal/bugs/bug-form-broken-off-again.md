# A form that broke off several times was refused on its resend

- **Found by** a model tester, as a lead.
- **Showed as:** the resend got 409, and a third broken post could be saved as a second report.
- **Cause:** only a form's first version could be completed.
- **Fix:** a form can be completed until one of its posts has come whole.
- **Test:** `intake.TestAFormThatBreaksOffAgainAndAgainIsCompletedByItsResend`.
- **Cost:** none. After a restart of the cloudlet the resend still asks whether it is a correction.
