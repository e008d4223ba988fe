# The staff's page lacked calls of over a day ago

- **Found by** a review of limits that were added after a failing run (K61).
- **Cause:** The page skipped them, so that the newest would not wait.
- **Fix:** The cloudlet reads them beside the newer ones. It shows each that nobody has acted on, and each whose decision it knows.
- **Test:** `post.TestAnOlderCallIsShownUnlessSomebodyHasActedOnItInSomeUnknownWay`. No test lets a day pass in a real cluster.
- **Cost:** One reading of the whole log after each start, once the page is used.
- **What is left:** An old call that a commander has acted on stays out until the decision is heard, since a month of closed calls would otherwise head the list as open. A post lacks its neighbours' old calls.
- **Test of what is left:** `post.TestAnOlderCallThatIsOnlyAcknowledgedIsShown`, marked as open. No test covers the neighbours' calls.
