# A call's row left out earlier words without a sign

- **Found by** a model tester of the clients, in Chromium.
- **Showed as:** after five later messages the first was nowhere on the list of calls, and Close succeeded over it.
- **Cause:** a list gives four items of a row's history, and the board linked to more only for a row of several calls.
- **Fix:** the row counts and links to what it leaves out. Close fetches that, and shows it in its question.
- **Test:** `board.TestARowCountsItsEarlierWordsAndCloseShowsThem`.
- **Cost:** one more request before such a Close. Past 100 items the question gives only their number.
