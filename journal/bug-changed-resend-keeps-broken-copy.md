# A correction that broke off leaves its copy if its words change again

- **Found by** a model's reading of [the first fix](bug-broken-resend-outlives-withdrawal.md).
- **It shows** so: A correction's upload breaks off. Its sender adds a word, and sends it again. The words that broke off stand as a second report.
- **Cause:** Only a copy with the same words is taken back, since other words may be another person's plea.
- **Test:** `intake.TestACorrectionThatBrokeOffAndChangedAgainLeavesNoSecondReport`, marked as open. Its control resends the same words.
- **Fix:** None was tried.
