# A decision on a flood's repeats is in no row

- **What happens:** Staff at a cut-off node decide on a row that holds only a flooding device's repeats. Those reach the hubs as a count in a later message. The decision is in the ledger, but waits for messages that never come, so the row stays open and its history lacks the decision.
- **Cause:** A decision names all its row's messages, and is shown wherever one of them is. A crowd's count lists the origins that it stands for. A flood's does not.
- **Not built:** Listing a flood's origins too. One count can stand for any number of repeats, and must fit the least budget, so a list would bring back the bytes that folding saves.
  Naming the sender in the decision could put it on another household's row, where a device speaks for several.
- **Fix:** A count overtakes none of its sender's messages. So a message that has not come, though a later count of its sender's has, is in the first such count. A cut-off node's decision now names the sender and origin of its row's head, and the hubs show it on that count. It sets no state there.
- **Wrong guess:** That a count must carry its first origin. The order already says that, so no byte was added to a call. A fold now ends with its boot, so that counters can be compared.
- **Cost:** About 80 bytes in such a decision. One on many rows names only the row that it was made on.
- **Since replaced:** [the decision now brings that message](bug-decision-without-its-call.md).
