# The hubs panicked at every start after a split was restored

**Found by.** A model tester of the rankings.

**How it showed.** A split was undone, its event faded and came back, the undo was undone, and the hub missed that epoch. Each start then ended in
`index out of range [-1]`.

**Cause.** A missed epoch carried its rulings out again with no evidence. It looked for a `split` to avoid, but not for an undo that restores one.

**Fix.** An order is never carried out twice. An undo moves it to `Catalog.Undone` with the entries that a split made, and both a restored ruling and
a missed epoch (`learn.Obey`) put that record back. The part gets its old ID again.

**Test.** `rulings.TestARestoredSplitGivesTheSameIDs`, and the model in `rulings.TestRandomRulingsCloseAndPartWhatTheyNamed`.

**Cost.** The state keeps every order, with two entries for a split.

**Tried and failed.** Nothing.
