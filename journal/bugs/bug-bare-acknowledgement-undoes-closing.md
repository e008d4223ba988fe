# Across a cut, a bare acknowledgement beats a closing if the call already had an owner

- **Found by** a model tester, with `bare_acknowledgement_undoes_closing`.
- **Steps:** Assign a call, and let its caller write again. Cut the link. Acknowledge the call on the staff's page, close it at the hub, and heal the link.
- **It showed** so: The row was acknowledged, with `conflict` set. At 2a105fa it stays closed, as docs/calls.md says.
- **Cause,** from the code: `isEngaged` counts the row's earlier owners and answers, and not only the decision's own.
- **Fix:** Only the decision that gives an owner or an answer counts as a promise of help. An acknowledgement beats a closing while there is a promise that no closing's maker saw. So a note or an acknowledgement after an unseen assignment does not weaken the assignment.
- **Test:** `calls.TestAClosingBeatsABareAcknowledgementOfARowWithAnOwner`, `calls.TestOnlyAnUnseenPromiseBeatsAClosing`.
- **Cost:** One more pass over a message's decisions.
- **Since replaced** by [one rule for all decisions](../decisions-as-a-set.md).
