# A closed call was open after a switch, at its site or once its sender looked

- **Found by** a model, and by a model tester with `receipt_reopens_closed_call`.
- **It showed** for a call that was closed before any ranking had counted it.
- **Cause:** Its report goes on for its vote. A site's board then read it as a call, and a look at the receipt had it sent again.
- **Fix:** The handover names such calls, and the share lists them as settled.
- **Test:** `store.TestAClosedCallThatNoRankingHasCountedGoesOnOnlyForItsVote`.
