# Restoring a ruling voided a newer one, and undoing a split deleted a part's closing

**Found by.** Model testers of the rankings and clients' records.

**How it showed.** Resolve, undo, resolve, undo the undo: the reports between the two counted. Undoing a split reopened its resolved part.

**Cause.** Orders applied in the order in which they were last carried out, and joining two entries struck them from their closings.

**Fix.** Orders apply by Seq. The parts of an undone split keep their entries, shown as one, if a ruling closed only one of them.

**Test.** `rulings.TestARestoredClosingVoidsNoNewerOne` and `TestUndoingASplitKeepsAPartsClosing`.

**Cost.** Such an event can be split again only by restoring that split.

**Tried and failed.** Nothing.
