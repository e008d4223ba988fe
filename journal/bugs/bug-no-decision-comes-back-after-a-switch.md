# After a cluster's first operation, a parted ledger's decisions and calls were lost

Four finds of model testers had one cause: bringing decisions back knew of only one operation, and of no messages.

| It showed | Cause |
|---|---|
| In any later operation, every decision was dropped as "no longer fits" | The inner command was meant for operation 0. |
| If the recovered hub had started an operation, the former hubs' owner of a call and their gazetteer vanished unlisted | A ledger of another operation counted as done. |
| A call that only the former hubs had vanished, if its cloudlet was lost | Only decisions were taken: "the cloudlets send their messages again". |
| Shut-out hubs that had started an operation ended the winners', and reopened their closed calls | Their list of operations came back with their revocations, and looked like a restore. |

- **Fix:** `RegainWith` goes through each operation that the parted ledger has held since the two last agreed. What outlasts an operation comes back from any of them, and so do a real operation's messages. A decision on an event comes back only in the operation that runs. All else is listed in the status: rulings of another operation, a start, a purge. A shut-out hub's operations are not taken over. A cloudlet that has followed one still says so itself.
- **Old entries** keep their verdict, since each command now names its dialect.
- **Test:** `ledger.TestNothingOfAPartedLedgerIsDroppedUnlistedAcrossOperations`. All four scripts are right.
- **Cost:** A removed hub's messages are taken too, though its key may be stolen, since a plea in doubt is real. A call that the winners closed in an ended operation can come back with the other side's decision.
- **Not fixed:** A recovered hub that starts an operation and then gives way to the old hubs still brings them that operation. Read from the code, and not run.
