# A surge after the learning cut stopped all rankings

- **Found by** a model tester (`sudden_surge_of_pleas_stops_rankings`).
- **It showed** so: Eight quiet cloudlets saved 60,000 pleas from one city in an epoch's last 10 s. No ranking came in 210 s. 30,000 cost 31 s, and the same pleas before the learning cut cost under a second.
- **Cause:** Two things.
  - `Learn` plans the strides for the rest of the epoch, and a quiet fleet's stride is 1. Only each link's own limit bounded the late sample, and fast links have no limit to speak of. So all 60,000 became evidence.
  - `group.certain` read every member, and was asked once for each name. A city of addresses has as many names as members. That was 69% of the step at 30,000.
- **Fix:** The step thins every sample that follows a plan (`step/planned.go`, `tally.Thin`). The same mistake was in the second `Learn`, and in a revision that brings a cloudlet which `Learn` lacked. Each producer's votes of each district get an even share, so a surge takes no evidence from a quiet place. A group notes whether it is sampled as members join.
- **Why at the hub:** A lower limit for each link would have to be the cap divided by the fleet, which starves the one cloudlet that has the surge. The hub sees all the sizes. `crest rank` thins alike, since the step does it.
- **Tests:** `step.TestNoSampleOfAPlanOutgrowsItsCap`, `tally.TestThinningKeepsItsCapAndSparesTheSmallSamples`. The script now has its complete ranking after 2 s, for 2 CPU-s, on a busy machine.
- **Cost:** Above 6,000 to 20,000 late unmatched votes, by the fleet's size, a small new event in the surge's own place may wait for the next epoch. The guards then list it as unresolved, as they do behind a slow link. The links still carry the whole sample.
