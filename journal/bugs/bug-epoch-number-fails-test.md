# A test took the epoch's number for a phone number

**Found by.** CI.

**How it showed.** `board.TestOnARunningCluster` failed with `a viewer sees "0156"`, on a briefing that showed no phone number.

**Cause.** The test looked for the phone's last four digits anywhere on the page. The page named epoch 1799301568, and an epoch's number comes from the clock.

**Fix.** The digits must start a number or follow the phone's 555, which holds for every way of writing the phone. The other tests that look for digits were read for the same mistake.

**Test.** The same test.

**Cost.** None. The product was right.
