# Large transfers between hubs held rankings, or never ended

- **Found by** model testers of the hubs, the core and the operator's tools.
- **It showed** so: At 1 Mbit/s a gazetteer held a ranking for 24 s, one sent to a follower never loaded, and a returning hub never got its photos.
- **Cause:** Each was one message, and a call ends after 5 s.
- **Fix:** A command of over 32 KB is committed in pieces, one at a time. A reply with photos holds 48 KB. The hubs' polls leave out the witness's lists.
- **Tests:** `consensus.TestALargeCommandOnSlowLinksHoldsUpNoStep`; `gallery.TestAReplyToAnotherHubFitsASlowLink`.
- **Cost:** A round trip for each piece; the hubs' log and protocols are version 2. A change of leader fails the load, which must be repeated. A burst of 8,000
  long calls held a ranking for 3.4 s, before and after.
