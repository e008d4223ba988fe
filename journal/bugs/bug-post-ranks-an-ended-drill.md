# A post ranked a neighbour's ended drill

- **Found by** a model, which left a marked test for it.
- **It showed** when a neighbour had missed the switch, and both were cut off. A hub in a minority did the same. That may be how a drill's event once outlasted its purge in a test, which was not proven.
- **Cause:** The neighbour cannot follow without the hubs' handover, and the post did not tell it what it knew.
- **Fix:** A desk begins each link with its list of operations, and the played reports cast no vote there. The answer tells the desk who has followed, so it also shows such a neighbour's real calls from the drill.
- **Cost:** One round trip before a link aside carries calls.
- **Test:** `outage.TestAPostRanksNoEndedDrillOfANeighbourThatHasMissedTheSwitch`.
