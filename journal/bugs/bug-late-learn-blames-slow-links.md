# A hub whose Learn was late left its slow links out

- **Found by** the benchmark, at [five times a region's peak](../five-times-the-peak.md).
- **It showed** so: Learn's entry filled the line to the other hubs until a few seconds before the cut, or past it. First rankings then lacked busy cloudlets on slow links, and called them `unreachable`.
- **Causes:** `lab/sim` showed three, once it could commit a Learn late while the hub goes on.
  - A ranking keeps time for its own commit, and went by the last commit of any kind. After a Learn's of 12 s it kept all that it could, and gave up on stragglers 1.5 s after the cut.
  - The catalog can leave only after that commit. Only time after the cut counted as the hub's own delay.
  - A silence of 0.8 s meant `unreachable`, also on a link whose round trip is 1.8 s.
- **Fix:** A long Learn's commit no longer stands for a ranking's. If the hub's own work on Learn takes over 2.5 s, and runs into the second half of the lead, the catalog's way down after the cut counts as the hub's delay. A cloudlet that has been heard since the cut, and within its round trip, is `late`.
- **Test:** `sim.TestAHubWhoseLearnIsCommittedLateLeavesNoSlowLinkOut`. A dead cloudlet in it holds nothing up.
- **Cost:** Such a ranking waits for those links. With 60 busy cloudlets, six of them at 22 kbps:

  | Learn committed | Before | After |
  |---|---|---|
  | 5 s before the cut | 1.0 to 1.5 s, complete | The same |
  | 1 s before | 1.5 and 2.0 s, lacking six; complete at 3.6 and 4.3 s | 3.6 and 4.0 s, complete |
  | 4 s after | 6.6 and 7.2 s, lacking six; complete at 7.9 and 9.5 s | 7.9 and 9.1 s, complete |

- **Wrong at first:** A fleet of 120 with the region's load was all quiet, and showed nothing. The first test passed without the fix, since its catalog hardly changed.
