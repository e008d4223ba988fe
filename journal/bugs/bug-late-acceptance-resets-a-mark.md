# An acceptance that came late reset a healthy cloudlet's mark

- **Found by** seed 1529 of the simulator at 75b2b362, about one seed in 450.
- **How it showed.** `accept-loss` went to a paused hub, timed out, and succeeded at another. Seven minutes later the paused hub woke and carried the request out too. The cloudlet was counted again by then, so its link was closed, and it forgot its rankings a second time. A rollback just then would have gone unnoticed.
- **Cause.** The ledger took an acceptance for a repeat only until the cloudlet had a new mark.
- **Fix.** It is also a repeat while the latest ranking counts the cloudlet, and no forfeit or refused log has been saved since. The request's own time cannot tell, since the paused hub stamps it when it wakes.
- **Test:** `ledger.TestAnAcceptanceThatComesAgainSparesACloudletThatCountsAgain`.
- **Later.** A request that was delayed until after a second loss accepted that one. `crest accept-loss` now says how many of the cloudlet's acceptances it has seen, and the ledger refuses a new one if there are others (`ledger.TestAnAcceptanceThatWasHeldUpAcceptsNoSecondLoss`). An ID for each request was rejected: it misses an operator who runs the command again. A program that omits `follows` has no such guard.
