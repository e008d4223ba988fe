# A correction that broke off left a hidden copy

- **Found by** a model tester, with `broken_resend_outlives_withdrawal`. The copy stayed ranked after the report was taken back.
- **Cause:** Changed words whose upload breaks off are saved as a new report, since they may be another person's. The resend, once confirmed as a correction, did not know of that report.
- **Fix:** A correction takes back the report that the same form and words have made.
- **Test:** `intake.TestACorrectionThatFirstBrokeOffLeavesNoSecondReport`.
- **Cost:** One look-up for each correction. If the words are changed again before the resend, the copy stays, since it may still be another's plea.
- **The first fix went too far:** it also took back a report that was sent "as a new report" (`take_back_withdraws_both`). Now only one that is known to have broken off is. `TestTakingBackTheEarlierReportLeavesTheOneThatWasSentAsNew` shows it.
