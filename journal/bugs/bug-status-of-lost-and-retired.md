# `crest status` passed a `data-lost` cloudlet, and failed for a retired one

- **Found by** model testers of the operator's tools.
- **It showed** so: On one machine, the exit status was 0 while rankings listed a cloudlet as `data-lost`, and 1 for good once a cloudlet had been retired.
- **Cause:** Each cloudlet was asked about itself, and only the hubs know either fact.
- **Fix:** A hub has a fault, with the remedy, for each `data-lost` cloudlet. A node that a hub lists as retired has none, unless it is asked for alone.
- **Tests:** `test.TestStatusFailsForALostCloudletAndNotForARetiredOne`.
- **Cost:** None.
