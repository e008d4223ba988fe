# An event's page called a cloudlet late that had lost its log

**Found by.** One CI run of `test.TestAnEventsReportsNameACloudletThatHasLostThem`.

**Cause.** The page gave `data-lost` only in place of `unreachable`, and that cloudlet did not answer within 8 s.

**Fix.** `data-lost` replaces any other reason.

**Not explained.** Why the cloudlet was silent. Its wait for a missing count was a wrong guess: that ends after 2 s. In 14 timed runs on a busy machine, the page took at most 2.1 s.
