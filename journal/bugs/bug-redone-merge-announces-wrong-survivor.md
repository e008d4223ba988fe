# A merge that was redone announced the wrong survivor

- **Found by** a model tester, with `redone_merge_announces_wrong_survivor`, `undone_split_announces_wrong_survivor` and `undo_moves_merged_id_unannounced`. All are right now.
- **Cause:** Merges apply in the order of their rulings, so a restored one comes before later ones, which then choose the survivor. The announcement named the restored merge's own. An undo could change a survivor in the same way, unannounced.
- **Fix:** Each change of the orders announces the difference between what they merged into what before and after. An ID that goes elsewhere is split off, and merged again.
  A first fix compared only the survivors, and so missed a merged ID that changed sides.
- **Test:** `rulings.TestWhoeverFollowsTheAnnouncementsHasTheRankedIDsThroughMergesAndUndos`, which failed first.
- **Cost:** One more overlay for each merge that is ruled.
