# Ordinary reports spent a full disk's reserve

**Found by** a model tester, with `reserve_spent_on_ordinary_reports`. Then 274 of 300 pleas were refused.

**Cause.** Any report with a contact passed as a plea, and took its whole commit along.

**Fix.** Each report is judged alone. A contact is enough only if the report tells of no kind of event.

**Test.** `TestAFullDiskTakesOnlyPleasAndTheWordsOfTheirSenders`, `TestTheLastOfADiskIsForPleasAndWhatMayBelongToOne`.

**Cost.** None.
