# Behind a gateway without cookies, Finish misses a report from before the form was opened again

**Found by.** What was left of bug-finish-leaves-first-report-open.md.

**How it shows.** Someone sends a report, opens `/` again, sends another, and presses Finish. The next person can go back to the first, read it, and take it back.

**Cause.** Each opening of the form is a new sender there, and nothing tied the two.

**Fix.** In part. A blank form has an `ETag`, which the browser returns when it opens that address again, and Finish closes all that were tied so (`intake/thread.go`). Who counts as one reporter is unchanged.
It stays open for a browser that caches nothing, or that opens the form at another address.

**Tests.** `intake.TestBehindAGatewayFinishClosesAllThatItsBrowserSentAndNoMore`, and one in Chromium. `TestBehindAGatewayFinishClosesAllThatABrowserWithoutACacheSent` is marked.

**Cost.** A browser that refuses cookies carries a random name all the same. It is only in the cloudlet's memory.

**No fix for the rest.** Those requests are the same, byte for byte, as those of two phones of one make behind the gateway.
Closing the first report would then keep a stranger from correcting a call, or from adding its address.

**Outcome.** Fixed, by paying that price: in doubt, Finish closes the look-alike's report too. See [finish.md](../finish.md). The test is no longer marked.
