# The address box could offer the last person's address

- **Found by** a model tester, as a case that it had not tried.
- **Cause:** Browsers remember what is typed in a one-line box, and the form did not tell them not to.
- **Fix:** The box has `autocomplete="one-time-code"`. Chromium then keeps the address out of its profile. Other browsers were not tried.
- **A first fix,** `autocomplete="off"`, also lost the typed address on Back, as `intake.TestInABrowserNothingTypedIsLost` showed.
- **Test:** `page.TestNoBoxOffersWhatTheLastPersonTyped`. It reads the page.
- **Cost:** A phone no longer offers its owner's address.
