# "Out of insulin" was no call

- **Found by** the reader's own measurements.
- **It showed** so: "My mother is out of insulin" was a vote but no call, and one more word could tip it either way.
- **Cause:** The model's verdict on such texts is narrow.
- **Fix:** A report of trouble that tells of a lack of insulin, oxygen, dialysis or the like is a call.
- **Test:** `feature.TestALackOfWhatKeepsSomebodyAliveIsACall`.
- **Cost:** 4 more calls among the corpus's 16,269 messages, such as "insulin for two days". [Pleas in indirect words](bug-indirect-plea-is-no-call.md) can still be missed.
