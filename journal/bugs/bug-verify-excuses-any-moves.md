# After an upgrade, one old report let `crest verify` excuse any moves into its event

- **Found by** a model's [review of loosened checks](../review-of-loosened-checks.md), by reading.
- **It showed** so: With `--since-upgrade`, verify named a step's moves as skipped and exited with 0, whatever `moved` said of an event, if that event had one report which only the earlier release had counted.
- **Cause:** It knew only which events had such reports, and dropped all moves into them from both rankings. The test of that excuse had gone when the excuse was last narrowed.
- **Fix:** It counts those reports. Each can take one other way, so each list may have at most so many moves into the event that the other lacks.
- **Test:** `verify.TestAnUpgradeExcusesOnlyTheMovesOfTheReportsThatItLeftUnsure`.
- **Cost:** None measured. The cluster that first needed the excuse is gone, so its one untraced report was not tried against the new bound.
