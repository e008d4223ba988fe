# A cloudlet on TCP stayed away after a hub's restart, and could not return late in its day

**Found by.** A model tester of the hubs.

**How it showed.** It was back after 16 s, or over 130 s under a daily cap, against 0.4 s by UDP. Past three quarters of the cap it never came back.

**Cause.** TCP was tried once and then after eight of the slowest gaps. A dial was charged as a dispatch, and the margin for the kernel's resends
could be a third of a small cap.

**Fix.** A cloudlet whose last link was TCP tries at growing gaps, within a quarter of its budget and a hundredth of its cap. A dial is charged as
ranking traffic, and the margin is at most a 64th of a cap.

**Test.** `link.TestACloudletOnTCPSoonReturnsToARestartedHubLateInItsDay`.

**Cost.** More dials while a hub is down. TCP is slower under a small daily cap, since the kernel may hold less.

**Tried and failed.** Nothing.

A model tester then found that hellos into the blocked UDP used up the least budget during a failover. They now wait for 15 s, and each round of dials begins with another hub.
That was not enough where the failover fell in the same window as the first search: see [the search's spending](bug-search-spends-budget.md).
