# A stale assignment erased an owner and a ticket

A model tester found it, with the script `pleas/stale_assign_overwrites_owner`. Two commanders assigned one row from the same version, and both got 200. An undo did not bring the first owner back.

**Cause.** `seen` was compared only with messages, closings and reopenings.

**Fix.** A row notes the version of its last decision that says more than a state, and an older `seen` is refused. An undo names the decision that it takes back, whose owner and ticket then no longer count.

**Wrong guess.** At first a note stopped a second note too, which broke `calls/decision_note_dropped`. A remark on a row without owner or ticket now passes.

**Test.** `calls.TestNoDecisionPassesOverAColleagueOrCountsTwice`, `calls.TestEntriesOfFormat6KeepTheirRowsAndDecisions`.

**Cost.** Entries have format 7, and the ledger format 6. The check runs again whenever the index is derived, so the new rules hold only for new entries. An earlier release would drop the new fields, `ends` and `late` among them, and must refuse the ledger.
