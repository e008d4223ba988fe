# A closed call came back open in the next operation

- **Found by** [the outside recorder](../proof-by-an-outsider.md), in its first run through several operations: 3 calls.
- **It showed** so: two hubs were cut off, and their desks took some calls. Those reached the ledger when the cut ended, and were closed. After `crest operation start --carry`, they were open again, without their decisions. A boat would have gone to people who had been rescued.
- **Cause:** A desk, a site's decision or a carrier brings a call without moving its cloudlet's cursor, and so does a cloudlet that holds it for a mirror. The next operation got the cursors and the open calls. So the cloudlet later sent these as new.
- **Fix:** The fact that begins an operation lists the keys of the closed messages that their cloudlets have yet to send. The ledger leaves those out in every later operation. A key is a hash, so a purge leaves no text.
- **Test:** `calls.TestAClosedCallDoesNotComeBackInALaterOperation`.

| Option | Result |
|---|---|
| Carry those calls along, closed (75ad38ad) | `whole --operations --seed 400311` broke `clean`, which wants no closed call in a later operation. Their texts also outlasted a purge. And a held call's counter was taken for its seq. Replaced |
| Add their seqs to the cursor | Rejected on paper. A quoted call comes with no hash of its log. After a rollback, another plea with that seq would never be sent |
| Carry only the decisions | Rejected on paper. The next switch could not tell whose they are |
| **List their keys** | Chosen |

- **Cost:** A switch reads every message of the index once, which was not timed. The site's own board shows such a call as open, since the new operation has no decision on it.
