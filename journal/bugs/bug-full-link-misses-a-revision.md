# A cloudlet on a full link misses a revision

- **Found by** [the torture](../the-last-check.md), in both runs of seed 94027: a cloudlet with no fault was in no revision of one epoch.
- **Cause,** of the run that was traced: A recent ranking stays open while a returned cloudlet waits for room on its link, and for 30 s more. That cloudlet crashed before it had room. The other run, on a budget of 12,000 bytes, is not traced.
- **Fix:** Such a ranking stays open for 24 epochs after a cloudlet last waited for room. A new leader also takes over the partial rankings of the last 30 s that lack a cloudlet which left within the minute. It used to take only the latest.
- **That was not enough:** `events/full_link_misses_a_revision` still left one epoch partial after two minutes, in one run of three. The link's rare turns went to the newest epoch, and a full link keeps making newer partial ones. They now go to the oldest that has waited 30 s, and so does any room that the link gains. The turns alone changed nothing in that script.
- **Tests:** `rounds.TestNewerRevisionsStarveNoOlderOneOnAFullLink`, `rounds.TestACloudletThatIsBackBrieflyOnAFullLinkIsRevisedIn`, `TestANewLeaderRevisesTheRecentRankingsThatTheOldOneWouldHave`.
- **Cost:** Any cloudlet that returns meanwhile brings a revision too, as budgets allow. With epochs of 30 s or less, a new leader reads those rankings first.
