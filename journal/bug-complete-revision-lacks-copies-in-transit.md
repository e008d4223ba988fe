# A complete revision lacks copies that are on their way home

- **Found by** a model tester, with `complete_revision_lacks_copies_in_transit`. It is right at 537fd44b.
- **Steps:** Use 2 s epochs and budgets of 40,000 bytes. Save 400 reports at p0, and import its export at p1. Empty p0's folder and start it. Once p1's copies count, run `crest accept-loss p0`.
- **It showed** so: Revision 2 of that epoch was complete, with 105 to 207 reporters. If p1 was down for 8 s while the copies moved, three more epochs got complete revisions with 210 to 309.
- **Cause,** from reading the code: `absorbCustody` takes moving copies out of the rules of past epochs, and does not mark them as moving there. `sendHome` marks none while their carrier is away.
- **Fix:** None, and none was tried. The bug is open.
- **Test:** `ledger.TestARevisionCountsCopiesOnTheirWayHomeOrIsPartial`, marked `complete-revision-lacks-copies-in-transit`. It lacks the case of an absent carrier.
