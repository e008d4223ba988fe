# The halves of a split differed from the judge's, once

**Open.** It was seen in one run, whose record was not kept. Nobody has reproduced it, so it has no marked test, and either the product or the judge may be wrong.

**Found by.** `torture.TestEveryKindOfFault`, with seed 1, on a machine whose load average was over 150. That run had one more kind of fault, which flips a bit of a hub's sealed file, and so another schedule.
That fault is not in the torture yet. By itself it broke no promise. The run had one restore, 6 corrections at another cloudlet, and 3 rankings with carried reports.

**How it showed.** There were 35 violations: 22 of `exact`, 11 of `ids` and 2 of `asked`. All that were read concern one fire, which ruling 7 split into E-4 and E-94. These are scores, with reporters in brackets:

| Epoch, revision | Published E-4 | Published E-94 | The judge's E-4 | Its other half | Both sums |
|---|---|---|---|---|---|
| N − 1, 5 | 21 (9), from 1 cloudlet | 21 (9), from 2 | 21 (9), from 2 | 21 (9), from 1 | 42 |
| N + 1, 1 | 29 (8) | not ranked | 24 (7) | 17 (5) | |
| N + 1, 2 | 49 (15) | 32 (12) | 44 (15) | 37 (12) | 81 |
| N + 2, 1 | 37 (11) | not ranked | 17 (7) | 28 (8) | |
| N + 3, 1 | 38 (16) | 22 (10) | 31 (14) | 29 (12) | 60 |
| N + 3, 2 | 45 (18) | 22 (10) | 31 (14) | 36 (14) | 67 |

In epoch N the judge expected three reports to move to E-94, and the ranking listed none.

**What that shows.** Wherever both halves were ranked, their scores and reporters add up to the judge's. So no report was lost or counted twice there: some lay on the other side.
The violations of `ids` probably follow from that, since the judge then fails to pair a half with its ID.

**A wrong first guess** was that the split waited for a missing cloudlet. Then E-4 would have had all 12 reporters in epoch N + 1, and it had 8. The judge also allows for a wait (`carriedOut`).

**Where to look next.** These are guesses. The judge takes a report's side from the workload (`partOf`), and the product from its match and the split's border.
They may differ for a report that was corrected or carried, or after a split that was learnt from few cloudlets' reports. Keep the record of the next such run, and compare its sides with `crest rank --labels`.
