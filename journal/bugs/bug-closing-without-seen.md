# A decision without `seen` covers unread messages

It is open.

- **Found by** model testers, as what [the fix for unread messages](bug-plea-counts-as-read-unseen.md) had left.
- **It shows** so: A program assigns Ana's call. She writes again, and the program then closes the call without `seen`. Her new message is closed with it. The board always sends `seen`.
- **Cause:** Such a request does not say what its maker has read. It is the same whether or not they have read the new message.
- **Tried and failed:** "Refuse a closing without seen if a message has come since the last reading" answers 409 in that case alone. It also refuses a program that *has* read the message, however often that asks, and that is how the API has always been documented. `calls.TestEachDistrictsCountsAndPagesAreThoseOfItsRows` and `api.TestTheTimelineKeepsEachReturnOfACallAndHasUnreadRows` close rows so, and failed. The first ended its package's run, so there may be more. An agency's program would be left unable to close such calls, and so to end an operation. It was reverted.
- **What would do:** Require `seen` for every closing, in a release that says so beforehand.
- **Test:** `calls.TestAClosingWithoutSeenLeavesAnUnreadMessageOpen`, marked as `closing-without-seen`.
