# A panic in matching would end a cloudlet

**Found by.** A model, reading the code after the hub's panics were contained

**How it showed.** Only with a planted panic. No real report is known to cause one.

**Cause.** Nothing contained a panic in counting for the hub, in finding an event's reports, or in matching a call.

**Fix.** Each is contained. The cloudlet is `missing` from that ranking, and the call goes without an event.

**Test.** `TestAPanicInMatchingStopsNoCloudletAndNoCall`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
