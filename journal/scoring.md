# What counts as "shown once"

The goal is that true top events are neither split nor fused. Real output is never that clean, so the
scorer needs thresholds. They were chosen by argument before any ranking was scored, and were not fitted
to crest's results. [The package](../internal/workload/score/doc.go) gives the definitions, and `score_test.go` has small cases
with known answers.

| Choice | Rejected | Why |
|---|---|---|
| Overlaps are measured in votes | In reports | One spammer's 500 reports would turn a real event into a phantom, though they move its score by one vote. Precision and recall still count reports. |
| Fused below 75% purity | Below 50% | An event of 100 reports that swallows one of 60 would pass as clean. |
| Also fused if it holds half of another top event | Purity alone | Rank 1 can swallow all of rank 25 and stay over 90% pure. |
| Shown once needs half of the event's votes | Any ranked fragment | A top event cut into ten, with one piece ranked, would pass. |
| Tied events fill only the places that heavier ones leave | Counting any event within 3% | On flat scores, 25 tied events would score 25 with the top event missing. |
| Every visible merge and split is needless | Excusing those that repair a mistake | The reader sees the change either way. An ID change that an announcement explains is counted once. |
| IDs are remembered across absences | Comparing with the last epoch only | An event that fades and returns under a new ID would go unnoticed. |

The first ranker that it met, on the daily `gulf` hour, got 8.67 of
25 shown once and an F1 of 0.71, and the explanations showed real faults, such as one water shortage
ranked twice under its English and Spanish names.

A wrong guess: the scorer first required epoch n to end at n + 1 epoch lengths, and refused a ranker
that counted from 1. It now places each ranking by its `ends_at`.

Scoring that hour (2 million reports, 2.9 million labels) takes 9 s and 480 MB on 8 cores of a busy
machine. Reports are kept as 32-byte records, found by a 64-bit hash of producer and id.
