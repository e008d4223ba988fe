# A cut-off board kept counting copies of a cloudlet that was back

**Found by** a model tester, with `minority_board_follows_stale_custody`. A minority hub named p0 as counted, and lacked its 30 reports, or had 60.

**Cause.** A branch kept the carried runs of its seed for good.

**Fix.** A desk gives a run back while its rankings count the first cloudlet, and to its carrier again when they do not.

**Test.** `custody.TestABranchCountsCopiesOnlyWhileItLacksTheirCloudlet`.

**Limit.** It follows each provisional ranking, so the first with the returned cloudlet is still wrong.
