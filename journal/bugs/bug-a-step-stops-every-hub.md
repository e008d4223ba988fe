# Any failure of a step stopped every hub, and the calls

- **Found by** a model's design review, after model testers of the store and the rankings had each found a panic.
- **It showed** so: Each hub that led died on the same input, at every start. A panic in the reader would do the same to a cloudlet.
- **Cause:** Nothing caught a step's panic, and its errors ended the hub.
- **Fix:** A failed `Learn` is skipped, a failed `Rank` is repeated as `Count`, and an epoch that cannot be counted waits in the backlog. A step that the ledger refuses goes the same way. A panic elsewhere in the rounds starts them again after 10 s. A report that panics the reader becomes a call. Tests and fuzzers still see that panic, and the simulator fails on any failed step.
- **Tests:** `rounds.TestAFailedStepCostsOnlyThatStep`, `TestEveryEpochThatCanBeCountedIsPublishedOnTime`; on real processes with a planted panic, `outage.TestAPanicInLearningStopsNeitherRankingsNorCalls`, `TestAPanicInTheRoundsStopsNoCall` and `TestAReportThatPanicsTheReaderBecomesACall`.
- **Cost:** While steps fail, no event is founded and new rulings wait. Such an epoch is not revised afterwards. A step has one more field.
- **Not covered:** a panic in matching a vote at a cloudlet, or after the ledger has accepted a command, still ends that process. A panic while the ledger judges a command only turns that command down (`ledger.TestACommandThatPanicsIsTurnedDown`).
- **Later: matching.** A panic in matching one report still stopped the rankings and `/v1/calls`, since every node matches the same report under the same catalog. That sameness is also the cure: the matcher now catches the panic, and the report belongs to no event at every node, so the sums still add up. It counts under the guards, and a heavy group shows as `unresolved`. The price: a panic that only one node meets, as by a data race, now costs that report its event and is only logged, where the cloudlet used to be named as missing. `outage.TestAPanicInMatchingThatEveryNodeMeetsCostsOnlyThoseReportsTheirEvent` plants it at every node.
