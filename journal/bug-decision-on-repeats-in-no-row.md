# A decision on a flood's repeats is in no row

Open, as `decision-on-repeats-in-no-row`.

- **What happens:** Staff at a cut-off node decide on a row that holds only a flooding device's repeats. Those reach the hubs as a count in a later message. The decision is in the ledger, but waits for messages that never come, so the row stays open and its history lacks the decision.
- **Cause:** A decision names all its row's messages, and is shown wherever one of them is. A crowd's count lists the origins that it stands for. A flood's does not.
- **Not built:** Listing a flood's origins too. One count can stand for any number of repeats, and must fit the least budget, so a list would bring back the bytes that folding saves.
  Naming the sender in the decision could put it on another household's row, where a device speaks for several.
- **Likely fix:** Give a count its first origin, so that it stands for a range of one sender's messages. That changes the calls' encoding and the index.
- **Test:** `calls.TestADecisionOnAFloodsRepeatThatCameOnlyAsACountIsShown`. It writes the count by hand, as a cloudlet sends it today.
