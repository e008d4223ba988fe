# An unread text's first receipt had no code

- **Found by** a model tester, in a browser.
- **Cause:** A receipt showed a call's progress only for a danger, although an unread text gets a row and can be answered.
- **Fix:** It shows both.
- **Test:** `intake.TestAnUnreadTextsFirstReceiptHasItsCode`.
- **Cost:** None.
