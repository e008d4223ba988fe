# Two leaders waited for the same dark fleet

- **Found by** the simulator, with seed 101033 at e36c43cb.
- **It shows so:** Four of five cloudlets were dark, and the leader's disk filled at the cut. The ranking was out after 10.9 s, and 10 s are promised. The judge said 16 s, since its reader looks only every 6 s once a ranking is late. The new leader's stream had it at 10.9 s.
- **Cause:** Four waits add up:

  | Until | What |
  |---|---|
  | 3.1 s | The leader waits for the dark cloudlets, and learns of its disk only when it commits. |
  | 6.7 s | The other hubs elect one of them. They are 600 ms apart. |
  | 10.2 s | The new leader gives the fleet its least wait of 3.5 s to call. |
  | 10.9 s | It commits. |

- **Open.** It is only a delay, and was found too late to test a fix. None was tried. A shorter least wait would leave live cloudlets out after every late election, so the new leader would have to know whom the last one had given up.
- **Test:** `rounds.TestALateFailoverInABlackoutHoldsNoRankingForTenSeconds`, marked `late-failover-waits-again`. It begins at the election.
