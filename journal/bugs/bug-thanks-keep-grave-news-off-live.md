# Thank-yous kept grave news off Live

- **Found by** a model tester in Chromium, who tried to break the fix in `bug-grave-news-quiet-with-a-team.md`. That fix caused it.
- **It showed** when five rescued households wrote "Thank you so much". They took Live's five lines for news with 56 points each. "We are in the water now", at 54, got no line and no alarm.
- **Cause:** The news of a reopened call has that call's whole plight, and the list went by those points. So a guess outranked words.
- **Fix:** The list goes by the points of the unread words alone. A reopened call that was in danger only wins a tie, and the newest is first among equals. So old thanks cannot hide "The boat left without us" either.
- **Weighed, and not built:** undoing the earlier fix, which would silence that message again.
- **Test:** `api.TestWordsOfDangerComeBeforeThanksThatReopenGraveCalls`.
- **Cost:** A reopening message with no sign of danger waits behind five unread ones that have any. A thank-you still sounds.
