# A revision founded a twin of a live event

- **Found by** a model tester of the core.
- **It showed** so: A cut-off cloudlet had only pins of a fire that was known only by name until later. Its revisions gave the fire a second ID on the same spot, announced as late.
- **Cause:** A past epoch's events had their later names, but not their later ground.
- **Fix:** They get those of their later discs that hold unmatched pins, unless another event of their kind lay there. The same holds for a flood that has grown.
- **Test:** `rulings.TestARevisionFoundsNoTwinOnAnEventsLaterGround`.
- **Cost:** Such a revision shows the event with that ground. Ground that the event has gained and lost again since is not known.
