# A colleague's older view made a resolve close only a part

**Found by** a model tester, with `stale_closing_parts_other_merge`. Between one commander's rename and resolve, another resolved a far event from a board that was one ranking behind.

**Cause.** [The fix for earlier rulings](bug-merge-ruling-takes-unseen-merge.md) brought it: it took the view of the next closing, whatever that closed.

**Fix.** It takes only a closing of the same event, or of one that a ruling has merged with it.

**Test.** `TestAColleaguesOlderViewChangesNoOtherClosing`.
