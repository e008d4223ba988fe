# A cloudlet on TCP that reaches only a follower has no link

- **Found by** a model's reading of [any way to the leader](../any-way-home.md).
- **It shows** so: The cloudlet is listed as missing, and its calls wait, until the lead moves to a hub that it reaches.
- **Cause:** A follower forwards only UDP, since the leader's budget cannot see what the follower's kernel sends.
- **Failed attempt:** "Try forwarding links that come by TCP" kept the connection at the follower, and let its kernel hold one packet. The cloudlet linked, and long messages kept to the budget, also under loss. Short ones brought 15,830 bytes down in an epoch, on a budget of 12,000, so it was reverted.
- **Not tried:** having the follower report its kernel's bytes to the leader.
- **Test:** `link.TestACloudletOnTCPLinksThroughAFollowerWithinItsBudget`, marked `tcp-is-not-forwarded`.
- **Fixed since:** see [the design](../any-way-home.md#tcp-through-a-follower).
