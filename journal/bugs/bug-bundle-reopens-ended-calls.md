# Closed calls came back open after a switch, in a bundle or from a cut-off hub

- **Found by** a model, and by a model tester with `post_reopens_closed_calls`.
- **It showed** when a bundle had a closed call, or a hub that was cut off had a closed caller's "We are safe now".
- **Cause:** The next operation knew only the closed messages that their own cloudlets had yet to send.
- **Fix:** It has a bit for each closed message, and a copy arrives closed: see [the design](../what-a-switch-leaves-behind.md).
- **Cost:** The copy is among the closed calls.
- **Test:** `calls.TestACopyOfAClosedCallStaysClosedInALaterOperationUntilItsSenderWrites`, `TestAClosedWordThatACutOffHubBringsAfterASwitchOpensNoRow`. They replace a marked test which wanted the carrier to leave the call out, and so to lose its address.
