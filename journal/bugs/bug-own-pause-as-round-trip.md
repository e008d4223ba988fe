# A hub took its own pause for a round trip

**Found by** the torture (seed 94008, one hub, a shared terminal), as run by a model tester.

**How it showed.** The hub was paused for 29 s, and the terminal of four of its nine cloudlets was cut meanwhile. After the pause nothing was published for 32 s, although the others were heard.

**Cause.** Acknowledgements had lain in the hub's socket, and each gave a round trip of 29 s. A link goes by the quickest of its last three, so that one stall counts for nothing, but a pause spoils all three at once.
The cut links sent nothing that could correct them, and [deadlines follow the round trips](../measured-deadlines.md). The log shows the wait, and a test the round trip; the step between them is read from the code.

**Fix.** A connection whose timer is over 2 s late knows that its node stood still. It then takes no sample from a packet that it sent before. Cloudlets do the same.
The kernel's times of arrival would be exact, but they go by the wall clock, and neither TCP nor a forwarded link has them.

**Test.** `TestAHubsOwnPauseIsNoRoundTrip`.

**Cost.** One more reading of the clock when a timer is set.
