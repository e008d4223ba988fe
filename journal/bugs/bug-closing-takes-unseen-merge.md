# Closing a small row closed the top event

**Found by** a model tester, with `events/closing_takes_unseen_merge`. A row of 5 was closed after the learning cut, and the top event left the rankings with it.

**Cause.** A Learn merges and splits before a ranking announces that. The ruling followed the catalog, which its author had not seen.

**Fix.** The state keeps the latest merges and splits with the entries from before them (`step/reshaped.go`). A closing takes back the merges after its `last_change`, and includes the parts that were split off since (`learn/seen.go`).

**Limit.** An announced change is kept for two epochs, and at least a minute. A closing that is older than that goes by the present catalog.

**Test.** `TestAClosingMeansTheEventThatItsAuthorSaw`, whose model is the board that the commander saw.
