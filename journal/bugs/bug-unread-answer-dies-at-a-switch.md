# An answer that nobody had read was gone from the receipt after a switch

- **Found by** a model tester, with `unread_answer_dies_at_switch`.
- **It showed so:** A call was closed with "Climb to the roof", and an operation began a second later. The receipt gave 404.
- **Cause:** An answer that its cloudlet held counted as delivered, and the cloudlet dropped it as it followed.
- **Fix:** The cloudlet moves a real operation's answers to a file of that operation, which its purge deletes. A code or an open form finds an ended report only if that file has an answer to it, and can only read.
- **Rejected on paper:** Keeping those reports in the running operation, as for an answer that has yet to come. The cloudlet would take their senders for callers, and send their later words without the call. A purge would leave them too.
- **Left:** A drill's answers end with it, also those to a real caller whose call is closed.
- **Tests:** `outage.TestAnAnswerThatNobodyHasReadOutlastsASwitch` and `intake.TestAClosedCallsAnswerIsShownAfterASwitchUntilThePurge`.
