# A correction that broke off leaves its copy if its words change again

- **Found by** a model's reading of [the first fix](bug-broken-resend-outlives-withdrawal.md).
- **It shows** so: A correction's upload breaks off. Its sender adds a word, and sends it again. The words that broke off stand as a second report.
- **Cause:** Only a copy with the same words is taken back, since other words may be another person's plea.
- **Test:** `intake.TestACorrectionThatBrokeOffAndChangedAgainLeavesNoSecondReport`.
- **Fix:** The form's note lists the copies that broke off. A correction takes back each one whose whole text and other answers it has too, so nothing that was said is lost.
- **What no fix can remove:** The resend may replace a word, as "21 Elm Street" by "210 Elm Street". Two people at one browser send the very same posts: the second goes back, reports number 21 and loses the link, and the first then corrects their own report to 210.
  The copy must go in one history and stay in the other, so it stays. Only that case is still marked.

**Later.** The posts cannot tell the two histories apart, but the sender can. The page that asks whether the resend is a correction now quotes each such copy, with an unticked box to take it back. The box's translations are a model's.
