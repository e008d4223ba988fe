# A decision on many calls can replace an owner that a colleague sets at the same moment

- **Found by** a model tester, with `bulk_assign_overwrites_colleague`. It is open, and no fix was tried.
- **Steps:** At the same moment, give row B to Boat 3, and rows A and B to Boat 7, each with the version that was read.
- **It showed** so: Both were confirmed, and B was not spared, in 11 and 15 of 20 tries. At 2a105fa it was 20 of 20.
- **Cause,** from the code: `sorter.decide` checks only the first row again when the entry commits.
- **Test:** `calls.TestADecisionOnManyRowsSparesOneThatIsAssignedBeforeItCommits`, marked `bulk-assign-overwrites-colleague`.
