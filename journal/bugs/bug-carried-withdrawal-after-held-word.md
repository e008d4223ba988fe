# A carried withdrawal left a call unmarked after a held word

- **Found by** a model tester of the operator's tools, as a lead.
- **It showed** so: A call and a later word came while their cloudlet held them for its mirror. Its export was imported at another, where the call was taken back. The row showed that, but was never marked.
- **Cause:** A held word has no sure time until it gets its seq, so nothing outranks it. A carried one never gets that.
- **Fix:** Its imported copy ends the doubt: what follows the copy is later.
- **Tests:** `alarm.TestACarriedWithdrawalMarksACallWhoseLastWordWasHeld`.
- **Cost:** None.
