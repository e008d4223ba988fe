# Feeds missed closings and mutes, and an export called itself whole

**Found by.** A model tester of the feeds.

**How it showed.** A TAK map kept a closed call if 2,000 other changes came before its next poll. A viewer's copy of the calls kept a muted sender's words. An export with 47 of 200 possible pleas said "whole".

**Cause.** The CoT feed sought closings among the last 2,000 changes. A mute changes what a viewer is shown, but no row. The export did not read the count of texts that were still at cloudlets.

**Fix.** The feed goes back through the decisions themselves, by their time. For a redacted reader, each mute or its undoing begins a new era of versions, so `since` gives 410. The export prints what it lacks, and notes it in `operation.json`. It also lacked the rankings of districts that had been renamed or removed, which `/v1/epochs` now names. The placeholder for withheld words is no longer redacted itself.

**Tests.** `api.TestAClosedCallLeavesATAKMapThoughThousandsComeBeforeTheNextPoll`, `api.TestAMuteReachesAViewersCopyOfTheCalls`, `api.TestAnExportHasTheRankingsOfAFormerDistrict`, `outage.TestAnExportSaysWhichPossiblePleasItLacks`.

**Cost.** A viewer's program reads the whole list after each mute. A CoT poll has a line for every call closed in the last ten minutes, however many.
