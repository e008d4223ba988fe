# Back can refill a fresh form with a finished sender's words

- **Found by** the model tester `pages6`.
- **It showed** so: In Chromium with scripts and cookies, Back after Finish showed an earlier person's text, address and phone, once that page had left the browser's memory.
- **Cause:** Blank forms share an address, so Back loads the newest one, and the browser puts the old values into it. An address of its own for each form should end it.
- **Fix:** None yet, for lack of time.
- **Tests:** `intake.TestInABrowserBackRefillsNoFreshFormWithAFinishedReport`, marked as expected to fail.
- **Cost:** None.
