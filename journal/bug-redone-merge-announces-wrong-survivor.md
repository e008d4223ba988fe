# A merge that was redone announced the wrong survivor

- **Found by** a model tester, with `redone_merge_announces_wrong_survivor`, which is right now.
- **Cause:** Merges apply in the order of their rulings, so a restored one comes before later ones, which then choose the survivor. The announcement named the restored merge's own. An undo could change a survivor in the same way, unannounced.
- **Fix:** Both announce what the orders then give. If the survivor is an ID that had been merged away, a split brings it back first.
- **Test:** `rulings.TestWhoeverFollowsTheAnnouncementsHasTheRankedIDsThroughMergesAndUndos`, which failed first.
- **Cost:** One more overlay for each merge that is ruled.
