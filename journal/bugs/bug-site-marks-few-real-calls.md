# A site's board took real pleas for actors'

- **Found by** a model, which left a marked test for it.
- **It showed** for a plea from before the drill, or from a form that did not say "exercise" yet.
- **Cause:** A desk's ledger knew no operation.
- **Fix:** Its seed has the list of operations and the cloudlet's own warning. A hub's desk asks the hub's ledger.
- **Cost:** A post still cannot tell when a neighbour's form began to say so.
- **Test:** `ledger.TestASitesOwnBoardMarksAPleaFromBeforeTheDrillAsReal`.
