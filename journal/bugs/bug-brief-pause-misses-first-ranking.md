# A cloudlet that pauses at an epoch's end is missing from the first ranking

- **Found by** a model that read the history of the tests: the one for this had been deleted.
- **It showed** so: A cloudlet paused for 1.4 s just before the end. The first ranking came at 1.25 s and named it as missing, and a complete revision followed.
- **Cause:** A ranking waits 1.25 s for an answer. Until the answer comes, a cloudlet that has paused and one that has died look the same.
- **Fix:** None. The ranking is exact for the cloudlets that it names.
- **Tests:** `sim.TestAFallbackLeavesNoSlowCloudletOut`, marked as expected to fail.
- **Cost:** None.
- **Tried:** waiting until each answer is overdue, at 2.5 s. This test then passes, and four fault tests fail: three want a ranking within 1.5 s of a death or a pause, and under fades a surge took 9.1 s, which breaks the promise of 5 s. No rule can pass both this test and `TestACloudletThatLagsIsTakenBackOrRevisedInAtOnce`, which has the same pause and wants a ranking before the paused answer can arrive.
