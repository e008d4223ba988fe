# An assignment of all of a sender's calls skipped those that were acknowledged

- **Found by** a model tester, of whose find only the name `sender_decision_skips_rows` was kept. This is what reading the code under that name turned up.
- **Cause:** A row that had the state already was passed over, and so got no owner. `left` did not count it.
- **Fix:** Such a row is covered if the decision gives an owner or a ticket. Closed rows get neither.
- **Test:** `calls.TestAssigningAllOfASendersCoversEachThatIsListed`.
