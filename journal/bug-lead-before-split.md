# A provisional ID is led to an event before the split that brings it back

This is open, as `lead-before-split`.

- **Found by** `torture.TestDistrictsAtNodesThatWorkApart`, which broke `ids`.
- **It showed** so: E-63 was merged into E-92, and that was undone. A revision led two provisional IDs to E-63. The split came 0.25 s later, with the next epoch's ranking. Both IDs led to the right event in the end.
- **Cause,** from the record's times and the code: A Learn carries out the undo, and leaves its announcement in `State.Pending`. A revision does not announce those, but `announceProvisional` resolves IDs in that state's catalog.
- **No fix was tried.** The lead must wait for the split. It cannot just be left out, since that revision may be the last step that looks for the event.
- **Tests:** The marked check in `hub.TestARevisionLeadsAProvisionalIDToTheIDThatItsEventHasNow`. The torture test marks this violation only if the very next epoch announces the split. Other tortures still fail on it.
