# A decision on the board counted messages as read that had not been on the screen

- **Found by** a model tester in Chromium, who pressed Acknowledge on a row that showed its last four messages. The hub's side is in `bug-plea-counts-as-read-unseen.md`. Reading the page's code then gave four more ways.
- **It showed** for Assign and "Acknowledge these", which covered every household of a list that had room for three. "Close all" ticked a household when its box came into view, though its last message lay far below. A crowd's row, or one with over 50 messages, still left out unread ones. And a page of a call's older history had buttons that named its newest version.
- **Cause:** The page took what was in the hub's reply for what had been seen.
- **Fix:** `sight.js` follows both ends of each message in a question's list. A closing ticks a household once all have been in view. Any other decision is held back while a ticked open call has not, and each press scrolls on. A row that may leave out unread messages fetches 100 more for its question. An older page has no buttons.
- **Weighed, and not built:** ticking by sight for Assign too. It needs no second press, but would give a boat half a house without the commander noticing.
- **Tests:** `board.TestAcknowledgingShowsEachUnreadMessageFirst`, `TestAnAssignmentWaitsUntilEachUnreadMessageHasBeenOnTheScreen` and `TestALongHouseholdIsTickedOnlyOnceItsEndHasBeenSeen`. The tests' `assign` now scrolls through the list, as a commander must.
- **Cost:** Assigning more than three or four households takes a scroll, or another press. Beyond those 100 messages, the question only says how many more there are, and the decision covers them.
