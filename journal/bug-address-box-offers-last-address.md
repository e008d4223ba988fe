# The address box could offer the last person's address

- **Found by** a model tester, as a case that it had not tried.
- **Cause:** Browsers remember what is typed in a one-line box, and the form did not tell them not to.
- **Fix:** The box has `autocomplete="off"`.
- **Test:** `page.TestNoBoxOffersWhatTheLastPersonTyped`. It reads the page, since a test cannot see a browser's own list.
- **Cost:** A phone no longer offers its owner's address.
