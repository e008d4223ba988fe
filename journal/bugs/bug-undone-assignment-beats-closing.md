# An undone assignment beats a closing across a cut

- **Found by** a model tester, with `undone_assignment_beats_closing`.
- **Steps:** Acknowledge a call, and let its site hear that. Cut the link. On the staff's page, give the call to Boat 3 and undo that. Close it at the hub, and let the link return.
- **It showed** so: The call is acknowledged again, with no owner and `conflict` set.
- **Control,** which passes: The staff only acknowledge the call.
- **At 2a105fa:** The call stays closed.
- **Cause,** from the code: `standingMark` counts the undone assignment as a promise, which makes the undo's bare acknowledgement firmer than the closing.
- **Test:** None yet.
- **Fix:** [One rule for all decisions](../decisions-as-a-set.md). An undo, or the removal of the owner, ends the objection.
