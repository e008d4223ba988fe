# The list of calls stopped under a green header

- **Found by** a model tester of the board.
- **It showed** so: After a hub froze in the middle of the list, or while text was selected. The link warning was wrong both ways, and ages froze.
- **Cause:** Requests had no deadline, and one had to end before the next began. The warning came from the last ranking, and only a new call or ranking drew the page.
- **Fix:** Every request has a deadline, and ends when the board leaves its hub. A page that has waited 4 s is stale. The calls are renewed every 5 s, and the warning comes from the leader's `unlinked`.
- **Tests:** `board.TestTheCallsGoOnAfterAHubHangsInTheMiddleOfTheirList`, `TestAListThatCannotBeRenewedIsStaleWhileItsHubSpeaks`, `TestASelectionHoldsTheListOnlyWithANotice`, `TestTheCallsFollowTheLinksAndTheClockBetweenRankings`.
- **Cost:** One more request every 5 s from a board that shows calls.
