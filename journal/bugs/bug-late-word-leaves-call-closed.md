# A word that waited across a switch left its sender's call closed

- **Found by** a model, which left a marked test for it.
- **It showed so:** Ana's call at p1 was closed while her gate code waited at p2, which was cut off. After a switch her word was in no row.
- **Cause:** A cloudlet sends a word only once the hubs say that its sender has called, and the next operation knew no such caller.
- **Fix:** It remembers those callers, for what they wrote before the switch. The word comes, and the leader recalls the closed call as it does after a late "this is not a drill". [The design](../words-across-a-switch.md) has the options.
- **Found on the way:** A closed call that came again, in a bundle too, was dated as closed in 1970. A word over three hours after the call then got no row, although it was written before the closing. That closing now has the time of the switch.
- **Left:** After a purge the word gets a row without its call.
- **Tests:** `outage.TestAWordThatWaitsAcrossASwitchReopensItsCallAtAnotherCloudlet`, `calls.TestAWordThatWaitsAcrossSwitchesOpensWhatItWouldHaveOpened` and `store.TestAReopenedCallIsFetchedAloneAndSentIfARestoreLosesIt`.

The closing's new time also mended a model tester's find with shut-out hubs. Their older assignment had replaced a later closing in silence, and the row now shows `conflict`.
