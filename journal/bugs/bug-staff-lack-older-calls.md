# The staff's page lacked calls of over a day ago

- **Found by** a review of limits that were added after a failing run.
- **Cause:** The page skipped them, so that the newest would not wait. A first fix still left out those that a commander had acted on, since a month of closed calls would head the list as open.
- **Fix:** The cloudlet reads them all beside the newer ones, and adds them a hundred at a time. Those with a decision that it has yet to hear have a line of their own, after all other rows. A new message or a decision takes a row out of that line.
- **Test:** `post.TestEveryOlderCallIsShownAndNoneThatMayBeClosedBuriesAnother`.
- **Cost:** One reading of the whole log after each start, once the page is used. The page counts such calls as open until it hears more.
- **At a post:** A neighbour first sent only its last day's calls. Its older ones on which nobody has acted now follow, once the link is idle (`alarm.TestAPostGetsANeighboursOlderCallsLastThoughALinkEndsFirst`). Holding the cursor back until they had gone was rejected: each new link would have sent the last day again, ahead of any new call. So the cloudlet remembers what it still owes, and forgets that if it restarts meanwhile.
