# Moving a retired cloudlet's reports reopens closed calls and resolved events

- **Found by** a model tester of the operator's tools.
- **It shows** so: After an export and an import at another cloudlet, closed calls are open again, and a resolved event is "reported again by new people".
- **Cause:** The import makes new reports of the other cloudlet. Calls and closings know a report and its sender by their cloudlet.
- **Fix, for calls:** A call carries a digest of its report that leaves out the cloudlet. The hubs take a relayed one with a known digest, at the same position, for the same message. It costs 7 bytes a call and a key in the index.
  A call that an earlier release sent has no digest, nor has a repeat that travelled as a count, so those still come again.
- **Open, for events.** No importer can fix it. A ruling closes each log up to a seq, so whatever is sent later is new. And to leave the reports out is the worse error: after an `undo`, the event would lack them.
  A fix in the count was traced and not built. Each report, vote and packed block would keep the time at which it was first received, every use of `Cuts.Closed` would compare that too, and a ruling would have to close reports after it has left the window.
  The error is on the safe side, and closing again holds.
- **Tried and failed:** Knowing a closing's people by `reporter` alone, at any cloudlet. It passed the marked test. But 30 other people at a second cloudlet, whose devices had the same names, then could not bring the event back,
  and nothing listed it. That hides a new need to spare a second `resolve`. It also changes every stored hash, so an upgrade would make all earlier people new.
- **Tests:** `outage.TestMovingARetiredCloudletsReportsReopensNoCall`; `TestMovingARetiredCloudletsReportsReopensNoEvent`, marked.

**Outcome.** Fixed for events too, much as traced above. A report keeps the time of its first save, and [a closing goes by that](../closings-at-the-cloudlets.md). The marked test passes, as does `rulings.TestCarriedReportsAreClosedByWhenTheyWereFirstSaved`.
