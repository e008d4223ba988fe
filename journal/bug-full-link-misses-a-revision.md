# A cloudlet on a full link misses a revision

- **Found by** [the torture](the-last-check.md), in both runs of seed 94027: a cloudlet with no fault was in no revision of one epoch.
- **Cause,** of the run that was traced: A recent ranking stays open while a returned cloudlet waits for room on its link, and for 30 s more. That cloudlet crashed before it had room. The other run, on a budget of 12,000 bytes, is not traced.
- **Test:** `rounds.TestACloudletThatIsBackBrieflyOnAFullLinkIsRevisedIn` shows that sequence, and is marked. On an idle link it leaves no epoch partial.
- **Not tried:** Keeping such a ranking open for all 24 epochs. That is one line in `keepOpen`, but every cloudlet that returned meanwhile would then bring a revision, on links that are already full. It needs the torture at its default rate.
