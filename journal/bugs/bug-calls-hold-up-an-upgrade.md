# One link that calls filled held up the whole fleet's upgrade

- **Found by** tortures whose upgrades stayed in staging while calls drained. It fits the staging of 145 s in [seed 92010](../a-stricter-torture.md), whose logs cannot confirm it.
- **Cause:** A patch comes down, and calls go up, so they need not compete. But a cloudlet asks for its patch with two bytes in the photos' lane, which has no budget while calls use their share.
- **Fix:** That request may go one packet beyond the calls' share.
- **Failed first:** Sent on the ranking's reserve, the photos' frames that were ahead of it left a ranking no room.
- **Test:** `link.TestAPatchComesDownALinkThatCallsFill`.
- **Cost:** Those frames, about 9 KB in the test, go ahead of calls once. The request can wait an epoch for them.
- **Left:** A cloudlet that still runs 2a105fa asks as before. `crest upgrade --now` goes on without it.
- **An audit still waits.** Its bytes go up, so on a spent budget each would displace a byte of a plea.
