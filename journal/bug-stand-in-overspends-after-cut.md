# A leader and a stand-in overspend a thin downlink

Open, as `stand-in-overspends-after-cut`.

- **What happens:** A cut begins just before the leader sends a long message. A stand-in links 20 s later and has much to send too. On a budget of 12,000 bytes, 16,814 came down in one epoch. The excess is at most the stand-in's half, and needs a cut beyond the line that is metered.
- **Cause:** The stand-in learns only what the cloudlet received, and allows a quarter of the budget for what was lost. The leader's first flight is about 11,000 bytes. On a budget of 200,000, no cut of 15 overspent.
- **Tried:** The leader sends no data while a quarter of the budget is unconfirmed (the commit "Try to bound what a leader sends unconfirmed", reverted). No cut overspent then, with 11,273 bytes at most.
  But lost packets count as unconfirmed, so their repeats were held too, and links of 12,000 bytes stalled in two other tests.
- **What is left:** A window of an eighth of the budget, with as much for repeats, costs a thin link a round trip for each packet, in every epoch. A stand-in that waits out a whole window costs nothing in normal times, but leaves a mesh's calls unseen for five minutes. Neither was built.
- **Test:** `link.TestAStandInAllowsForWhatTheLeaderSentIntoTheCut`.
