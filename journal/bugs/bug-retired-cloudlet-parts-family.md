# A withdrawal missed a correction once the first cloudlet was retired

**Found by** a model tester, with `retired_cloudlet_parts_family`.

**Steps.** Use three cloudlets, epochs of 3 s and a window of 60.

1. Save ten reports at p0, each with the `id` `v0`. Correct each at p1, and wait three epochs.
2. Retire p0. Withdraw each `v0` at p2.

**How it showed.** Each withdrawal got 201, but all ten corrections still counted ten epochs later. If p0 stays, none does. Importing p0's export also ends them.

**Cause,** from reading the code. The hubs seek only the report that a correction names. Its settled corrections are known only through the notes in that report's log.

**Fix.** A cloudlet that lacks a sought report answers with its own correction of that report.

**Test.** `TestTwoCorrectionsMeetAfterTheirReportsCloudletHasGone`.
