# A complete revision dropped a leader after new places

**Found by** a model tester, with `events/old_revision_drops_renamed_reports` and `events/revision_by_unlearnt_gazetteer`. 

**Cause.** As for [the closing](bug-closing-by-evicted-gazetteer.md).

**Fix.** The same loan.

If the difference is too large to lend, the cloudlet still reads by later words, and [the revision learns those](bug-revision-by-later-gazetteer.md).

**Test.** the property test in `internal/lab/sim/loans_test.go`.
