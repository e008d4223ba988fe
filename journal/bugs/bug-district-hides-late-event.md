# A district's ranking lacked a late event, and said nothing

- **Found by** the torture, seed 81263 ([the record](../check-after-cut-off-and-upgrades.md)), and again by seed 92001, where `unexamined` gave 12 for a missing event of 25.
- **The first guess was half right.** The bound on what the sample could miss did take the early stride for all votes. There were four more holes:
  - A thinned district dropped every group under the guards' least weight, 96, while the bound said 12.
  - A cloudlet whose sample is over its limit lengthens every stride, and the bound did not know.
  - An estimate just under the threshold passed for a score under it.
  - Cloudlets know borders only to a cell of the grid. A quiet district's event within a cell of a busy one was drawn at the busy stride, and held to the busy threshold.
- **Fix:** The step notes the stride at which each district was really drawn, on both sides of the learning cut, floors included. A group is weighed by its ceiling: its estimate, three deviations,
  and six reports that were not drawn. It is listed at that ceiling if that would rank, and `unexamined` is the ceiling of five drawn reports. The hub sorts groups by the true borders,
  and a cloudlet draws a vote at the finest stride of the four cells around it. Where the uniform sample is whole, so is the late one.
- **Tests**, in `test/events`: `TestEveryGroupAboveADistrictsThresholdIsRankedOrUnresolved` works out the scores itself. On the old code it failed at its second draw, and shrank to the torture's shape:
  five late reporters, a cloudlet missing, and nothing unresolved. It now passes 300 draws. `TestAQuietDistrictFindsAnEventJustInsideItsBorderWithABusyOne` failed first too.
- **Cost:** On 30 minutes of the state case at 500,000 reports an hour (seed 7003), districts showed 90.3% of their true leaders once, as before. The top 25 showed 24.3 against 24.5, which is one row in six rankings.
  A first version of the ceilings listed about 170 groups in 64 districts, against 100. Nearly every district listed something before too, mostly households of one kind or a giant event's fringe.
- **Floors are rare,** so one cloudlet's counts for every district. At 5 million reports an hour only two cloudlets had one, in the first epoch. [Small budgets](../districts.md#a-quiet-district-on-a-full-link) have them often.
- **Still a limit:** Three deviations leave about one chance in 700 for a group at the threshold. No bound from a sample is certain: a fleet with such a group and one without can send the very same sample.
- **Thin strips** of a district were drawn at their neighbour's stride. The grid now also lists up to four districts that pass between the centres of any four cells, at two or three bytes each.
  `district.TestTheGridKnowsAStripThatIsThinnerThanACell` shows it.
- **A default pin** gathered strays from the whole state in one district, which listed seven false groups at that point. Such a report now goes with its cloudlet. That took 78 of 1,017 groups out of six rankings, and changed no score.
