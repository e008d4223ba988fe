# A last-known event kept its title after a rename

- **Found by** a model tester, with `last_known_ignores_rename`, which is right now.
- **Cause:** Its row was described once, when its cloudlet went missing.
- **Fix:** Each ranking gives the row the title that its event has then.
- **Test:** `rulings.TestALastKnownEventFollowsARenameAndItsUndo`.
- **Cost:** One description for each such row.
