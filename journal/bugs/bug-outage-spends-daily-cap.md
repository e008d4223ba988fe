# An outage spent the end of a daily cap on hellos, and calls were then shut out

- **Found by** a model tester of the operator's tools.
- **It showed** so: With three quarters of a small cap spent, ten minutes without a hub took the rest that calls may use.
- **Cause:** Rounds of hellos came at least every 25 s, whatever the cap. That is four times the bytes of a working link.
- **Fix:** Past three quarters of the cap, the gap doubles until it is an epoch.
- **Tests:** `link.TestALongOutageLeavesTheEndOfADailyCapToCalls`.
- **Cost:** In that state, a cloudlet returns from a long outage up to an epoch later, and its calls wait for that. The tester's script allows 90 s, so it still fails, although the cap now has room.
