# Events that were over hid new ones

- **Found by** a model tester of the rankings.
- **It showed** so: After 25 events got the all-clear, five new rescues were in no row, nothing was `unresolved`, and the CAP message was a Cancel.
- **Cause:** Learning set its bar from all sampled reports, ended or not. Having seen every unmatched report then switched the guards off.
- **Fix:** A sample brings its senders' later corrections and disputes (`tally/standing.go`), and the bar rests on votes that count. After the count, unmatched groups are weighed against the exact threshold (`step/leftovers.go`), learnt from once more by the counted scores, and else listed. If the threshold collapses after the learning cut, the step samples again.
- **Tests**, in `test/events`: `TestEndedEventsHideNoNewOne`, `TestRulingsOnTheRankedEventsHideNoNewOne`, `TestAFewWhoStandAreRankedAmongManyWithdrawals`, and the property `TestEveryGroupAboveTheThresholdIsRankedOrUnresolved`.
- **Cost:** The later words travel with each sample, and a cloudlet skims its window twice for one. A small load may learn and count once more after the cut. More is `unresolved`: 0 to 2 entries in most generated rankings.
- **Tried:** Dropping corrected reports from every sample. A thin one then held nothing of a fire that 10 of 2,010 still stood by, which the rerun of another bug's script showed. Listing each light leftover filled the list with households, so over eight become one `more`.
