# Across a cut, a bare acknowledgement beats a closing if the call already had an owner

- **Found by** a model tester, with `bare_acknowledgement_undoes_closing`. It is open, and no fix was tried.
- **Steps:** Assign a call, and let its caller write again. Cut the link. Acknowledge the call on the staff's page, close it at the hub, and heal the link.
- **It showed** so: The row was acknowledged, with `conflict` set. At 2a105fa it stays closed, as docs/calls.md says.
- **Cause,** from the code: `isEngaged` counts the row's earlier owners and answers, and not only the decision's own.
- **Test:** `calls.TestAClosingBeatsABareAcknowledgementOfARowWithAnOwner`, marked `bare-acknowledgement-undoes-closing`.
