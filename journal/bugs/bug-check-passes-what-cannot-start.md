# `crest check` passed a file that no cloudlet would start from

- **Found by** a model tester, with `upkeep/check_passes_what_cannot_start`.
- **It showed** so: A mistake in `sms`, `neighbours`, `post` or `witness` passed.
- **Cause:** Those checks are in the loader, which the check did not call.
- **Fix:** The check ends by loading each kind of file as its node does.
- **Test:** `check.TestWhatACloudletRefusesDoesNotPass`.
- **Cost:** None.
