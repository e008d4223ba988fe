# A refused edit was saved on another incident of the same title

- **Found by** a model tester in Chromium.
- **It showed** when an Update was refused, and the commander then added a ticket to another incident of that title. The refused owner and note were filled in, and saved there.
- **Cause:** `drafts` in `rule.js` went by the question's heading, and never expired. Scenes of one title, and all decisions on a list of calls, shared a draft too.
- **Fix:** A draft goes by its subject's ID, and lasts ten minutes. A question without an ID keeps none.
- **Test:** `board.TestARefusedUpdateIsKeptOnlyForItsOwnIncidentAndNotForLong`.
- **Cost:** None.
