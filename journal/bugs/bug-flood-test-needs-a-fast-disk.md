# The test of a flood needed a fast disk

**Found by** CI, where `TestACrowdAndAFloodBuryNoHousehold` "waited in vain until calls wait at p2". It passed 18 of 18 runs alone.

**A wrong guess.** It first failed on two branches that had changed how a cloudlet knows its callers, so that change was blamed. CI then failed without it.

**Cause.** The test was wrong, and crest right. It saved 300 calls one request at a time, and then expected more than 100 to wait.
The link carries about 22 of them a second, and a call counts as waiting after 5 s. In CI's log the saves were 12 to 31 ms apart, and all 300 had arrived.
A pause after each save showed it:

| Pause | Calls waiting, when first told |
|---|---|
| none | 169 |
| 5 ms | 147 |
| 12 ms | 114 |
| 25 ms | none: the last arrived 4.6 s after it was saved |

**Fix.** The flood is one batch, so the backlog does not depend on the disk. It has 600 calls, of which more than 200 must wait.
With 300, the state to be observed lasted only 4 s. The household must still be first within 5 s, now past a longer line.
