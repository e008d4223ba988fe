# One large decision from a site held up a dying call

- **Found by** a model tester (`site_decision_blocks_dying_call`).
- **It showed** so: On a budget of 12,000 bytes, staff at a cut-off site acknowledged 1,000 calls at once. After the link returned, "My baby is not breathing" took a whole epoch to reach the hubs.
- **Cause:** Decisions go home at a sixth of the budget, but at least one whole item goes at a time. This one took the whole budget, and the calls share its lane, which keeps its order.
- **Fix:** An answer over half an epoch's share travels in pieces of that size, half an epoch apart. The hub asks for each (`homeward/pieces.go`).
- **A wrong guess:** Pieces of a whole share were not enough. In one run of three the call still took 31 s. The likely cause is that the first piece is sent again and again into the cut, and those bytes count against the budget too.
- **Test:** `outbox.TestOneLargeDecisionKeepsToItsShareOfTheBudget`.
- **Result:** With half-share pieces the script was right in three runs of three.
- **Cost:** On such a budget that decision takes minutes to come home (124 s at 30 s epochs with whole-share pieces; not measured with the halves), and later ones wait behind it. A link that breaks meanwhile starts it again.
