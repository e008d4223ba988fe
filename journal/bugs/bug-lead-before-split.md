# A provisional ID is led to an event before the split that brings it back

- **Found by** `torture.TestDistrictsAtNodesThatWorkApart`, which broke `ids`.
- **It showed** so: E-63 was merged into E-92, and that was undone. A revision led two provisional IDs to E-63. The split came 0.25 s later, with the next epoch's ranking. Both IDs led to the right event in the end.
- **Cause,** from the record's times and the code: A Learn carries out the undo, and leaves its announcement in `State.Pending`. A revision does not announce those, but `announceProvisional` resolves IDs in that state's catalog.
- **Fix:** A lead whose event is named by a pending merge or split, or that would precede the notice of a restore, waits in `State.Joining`. The ranking that makes those announcements makes it too, by the ID that the event has then.
  It cannot just be left out, since that revision may be the last step that looks for the event.
- **Tests:** The check in `hub.TestARevisionLeadsAProvisionalIDToTheIDThatItsEventHasNow` was marked, and now also wants the lead once, after the split. The torture test no longer excuses this violation.
- **Cost:** Such a lead comes up to an epoch later.
