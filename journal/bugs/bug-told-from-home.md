# A bridge that people told of from home had no row, or 25

- **Found by** a model tester of a commander's shift.
- **It showed** so: Twenty reports of a listed bridge, pinned at their senders' homes, gave no row. Forty gave a phantom each.
- **Cause:** A group that spread over 1,800 m was refused, and only unpinned reports were grouped by name.
- **Fix:** Pins that share one building's name and one kind, and lie all over a town, are hearsay (`learn/hearsay.go`). They go by the name. The event lies at its listed place, or at its witnesses' pins, and leaves a home that it was founded on.
- **Tests**, in `test/events`: `TestOnePlaceThatIsToldOfFromHomeIsOneRow`, `TestAPlaceThatIsToldOfFromHomeOneByOneBecomesOneRow`.
- **Cost:** Four namesakes in one town, each with one report of the same kind, are one event. An unlisted place without witnesses has no position.
