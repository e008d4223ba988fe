# An acceptance that came late reset a healthy cloudlet's mark

- **Found by** seed 1529 of the simulator at 75b2b362, about one seed in 450.
- **How it showed.** `accept-loss` went to a paused hub, timed out, and succeeded at another. Seven minutes later the paused hub woke and carried the request out too. The cloudlet was counted again by then, so its link was closed, and it forgot its rankings a second time. A rollback just then would have gone unnoticed.
- **Cause.** The ledger took an acceptance for a repeat only until the cloudlet had a new mark.
- **Fix.** It is also a repeat while the latest ranking counts the cloudlet, and no forfeit or refused log has been saved since. The request's own time cannot tell, since the paused hub stamps it when it wakes.
- **Test:** `ledger.TestAnAcceptanceThatComesAgainSparesACloudletThatCountsAgain`.
- **Later.** A request that was delayed until after a second loss accepted that one. `crest accept-loss` now says how many of the cloudlet's acceptances it has seen, and the ledger refuses a new one if there are others (`ledger.TestAnAcceptanceThatWasHeldUpAcceptsNoSecondLoss`). An ID for each request was rejected: it misses an operator who runs the command again. A program that omits `follows` has no such guard.
- **Once more,** in seed 96050 at ac2b52c1. The paused hub woke while the cloudlet was cut off, so the latest ranking did not count it, and the request had no `follows`. The ledger listed two losses, the second stamped at the very instant of the waking. The first guess was that a note of a ranking had been lost; prints of the book showed that the whole mark was new.
  Without `follows`, an acceptance is now a repeat unless a loss has shown since the last. The API could not decide that, since a hub that lags would refuse a real one. Earlier releases' commands keep their verdicts. The cost is that such a program cannot accept a second loss before the cloudlet calls. The test is `ledger.TestAnAcceptanceThatComesAgainSparesACloudletThatIsOnlyAway`.
