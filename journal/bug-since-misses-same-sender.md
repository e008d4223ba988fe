# A copy of the calls misses a link to a sender's later row

- **Found by** a model tester, with random calls and then `t-fix3/since_misses_same_sender`. 2a105fa shows it too.
- **It showed** so: A device called at two cloudlets. The first row's `same_sender` then led to the second, but not in a copy that was kept with `since`. The copy had both rows.
- **Cause:** The second row does not count as a change of the first. It was not traced further.
- **Fix:** None yet, and none tried.
- **Test:** `api.TestSinceGivesARowWhoseSenderHasCalledElsewhere`, marked `since-misses-same-sender`.
