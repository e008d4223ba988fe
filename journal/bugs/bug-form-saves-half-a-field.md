# A form that broke off was saved with half an address

- **Found by** a model tester of the clients.
- **It showed** so: The call went out with half a position, and the resend was a conflict or a second report.
- **Cause:** A field was set even when reading it failed.
- **Fix:** Only whole fields are saved. A resend that only fills blanks is the correction.
- **Tests:** `intake.TestAFormThatBreaksOffKeepsNoHalfFieldAndItsResendCompletesIt`.
- **Cost:** None. The whole text is still saved at once, without a place, since the resend may never come.
