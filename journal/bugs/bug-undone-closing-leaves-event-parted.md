# An undone closing left its event in two rows

**Found by** a model tester, with `undone_closing_leaves_event_parted`. A closing took back a merge that its author had not seen, and was undone. The fire of 153 stayed as 129 and 24, and lost rank 1.

**Cause.** [Taking merges back](bug-closing-takes-unseen-merge.md) brought it. Even an undone closing forbids merges for a window, so that it can be restored.

**Fix.** Such a closing keeps the entries from before the merge, so it need forbid nothing once it is undone: the evidence merges them again, and a restore takes that back again.

The first version of the test passed without the fix, with a resolve and no sites. Why was not traced.

**Test.** `TestAMergeThatAClosingTookBackReturnsWithItsUndo`.
