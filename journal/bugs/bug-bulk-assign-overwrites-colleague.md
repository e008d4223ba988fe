# A decision on many calls can replace an owner that a colleague sets at the same moment

- **Found by** a model tester, with `bulk_assign_overwrites_colleague`.
- **Steps:** At the same moment, give row B to Boat 3, and rows A and B to Boat 7, each with the version that was read.
- **It showed** so: Both were confirmed, and B was not spared, in 11 and 15 of 20 tries. At 2a105fa it was 20 of 20.
- **Cause,** from the code: `sorter.decide` checks only the first row again when the entry commits.
- **Fix:** The entry keeps each further row's ID and version. If a colleague's decision on any of those rows commits first, the whole decision gets 409 and changes nothing.
- **Test:** `calls.TestADecisionOnManyRowsSparesOneThatIsAssignedBeforeItCommits`.
- **Cost:** About 30 bytes in the entry for each further row. A decision that is overtaken in that moment must be made again.
- **Since replaced** by [one rule for all decisions](../decisions-as-a-set.md).
