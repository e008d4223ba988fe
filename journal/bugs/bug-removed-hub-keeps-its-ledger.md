# A hub that was removed and then recovered kept its decisions to itself

- **Found by** a model's reading of [the fix for two clusters](bug-two-clusters.md). A model tester added that a failed copy of a dismissed hub's ledger was silent, while that hub's log said to turn it off.
- **It showed** so: A site recovers its hub during a cut, and the others remove that hub. When the cut ends the hub stops, and nobody hears of what was decided there.
- **Cause:** Only a shut-out hub's ledger was copied.
- **Fix:** Every former hub offers its ledger, and logs that it may be turned off only once another hub has its decisions. A removed hub's key must decide nothing, so its decisions on calls come as lapsed, and the status lists the others as `decision-lost`. A copy that fails is listed too.
- **Test:** `hubs.TestTheDecisionsOfARemovedAndRecoveredHubReachTheOthers`.
- **Cost:** One call after each removal. A ledger is copied only if it has parted.
- **What no fix can remove:** A hub that is turned off before any message of its own has reached another has told nobody. Its decisions stay on its disk, and go home when it is started again.
  Take two histories of the removed hub, with a decision in one and none in the other. If it sends nothing that arrives, the other hubs' input is the same in both.
- **What could be fixed** was why it got turned off. `crest hubs remove` said to do so once `crest hubs` no longer listed it, which holds at once for a hub that is cut off. It now says to wait for the hub's own log.
