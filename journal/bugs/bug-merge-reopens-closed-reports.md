# Merging closed events brought their reports back

**Found by.** Model testers of the rankings and clients' records.

**How it showed.** Two resolved events were merged, and the later one's closed reports were ranked.

**Cause.** A merged event had one closing, the oldest of its parts'.

**Fix.** Each part keeps its own closings, also beside an open part.

**Test.** `rulings.TestAMergeReopensNoClosedReport` and `TestOneWhoReportedAClosedPartStillCountsForAnOpenOne`.

**Cost.** Merging a closed event with a live one no longer counts its closed reports. Undo the closing for that.

**Tried and failed.** Nothing.
