# On the smallest budget, waiting calls cost a cloudlet its rankings

- **Found by** the torture, and again with `crest-bench run --virtual`: eight cloudlets on 12,000 bytes, in true epochs, without the flooding device.
- **It showed** so. Cells are the cloudlets, of eight, in each first ranking. Each run was made once.

  | Reports an epoch at each | The ordinary share of pleas | Half are pleas |
  |---|---|---|
  | 60 (and all are pleas, in the last column) | 8 in all ten | 7, and then 8 in all nine |
  | 250 | 5, 6, 5, 2 | 4, 3, 0, 4, 3, 2 |
  | Calls leave room for what the last ranking took | Not run | 4, 4, 2, 2, 3, 2, 0, 0 |
  | Calls get only their least share, 1,500 bytes | Not run | 7, 7, 4, 3 |
  | No spare pieces below 6,000 bytes left | 5, 6, 6, 7 | 4, 5, 5 |

- **Cause:** The first guess was that the calls take the ranking's room. A log of every packet showed that they only begin it. They take up to 5,300 bytes before the first sample, which is sized by the whole budget, and does not fit.
  From then on the ranking's lane alone took 6,000 to 10,000 bytes an epoch, and the calls under 1,000. The late answer, the revision and the next epoch's sample each hold up the next, and short answers go three times, as spare pieces. Without any calls, `lab/sim` carries the same load from the third epoch on.
- **Failed attempts:** The last three rows. The first two only slow the pleas. The third is the commit "Try rankings without spare pieces on a nearly spent budget". It helps, but is no cure, and a lost packet then costs a new leader 0.6 s, which `link.TestANewLeaderHasEveryPushOneRoundTripLaterWhoeverSpeaksFirst` forbids.
- **Not tried:** A smaller sample from a cloudlet whose calls wait. A step already records each producer's budget, so that would stay exact, but a thinner sample finds fewer light events. Or no revision for a link that missed the latest ranking for its budget.
- **Open,** as `calls-crowd-out-a-ranking`. The test's model of a link is kinder than the real one, and loses one cloudlet in four rankings.
