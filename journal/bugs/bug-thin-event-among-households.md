# A thin outage among other troubles was in no row

- **Found by** a model, while it tested the fix for [a thin, wide event](bug-thin-wide-event.md).
- **It showed** so: Sixty reports of a power cut, among sixty other troubles in one town, were neither ranked nor `unresolved` beside events of forty.
- **Cause:** Learning wanted three quarters of the ground's pins, and a leftover two thirds of its window. Less was taken for households.
- **Fix:** A kind that covers ground is listed at its weight if it clearly exceeds its share elsewhere, or if it lies in one town and the load is small or it has a third of that town.
  Where no other town reports, `more` covers its weight. Where all reports are known, two fifths of the pins make it an event, or else light patches would each hold a part.
- **Tests**, in `test/events`: `TestAThinWideEventAmongHouseholdsIsRankedOrUnresolved`, `TestAThinWideEventIsNotHiddenWhereReportsAreSampled`, `TestTownsWithTheSameTroublesLeaveNothingUnresolved`.
- **Cost:** Generated storms of 1,500 reports an hour list up to four groups in most rankings, where they seldom listed any. Four of seven storms at 40 cloudlets list one or two more in some rankings. Their scores for identity did not move.
- **The second fix.** A town's excess over the usual share had to be proved before anything was said. Now `more` covers the group whenever that excess would rank. And the pairs and patches
  that learning cuts from a thin outage are weighed with the rest of it. Of 400 random towns, 3 to 16 km wide, with an outage of twice the last score, 31 hid it before and 7 do now.
  `TestNoOutageOfATownIsHidden` draws such towns. Six storms of 5 cloudlets list 139 groups in 72 rankings, against 103. Seven of 40 cloudlets have `more` in 27 of 84, against 20. No row changed.
- **The third fix.** Those seven were 12 to 16 km wide, and no window lay between a town's 14 km and a region's 110. Leftovers now have one of 55 km. It is no guard, so it costs no bytes, and only raises `more`.
  Of 200 random outages, 12 to 30 km wide:

  | A county's group is in doubt | Hidden | False alarms |
  |---|---|---|
  | Never | 16 | |
  | With 1.5 times its usual share | 5 | None |
  | With any excess that would rank | 1 | `TestALongAnswerLeavesNothingUnexamined` |
  | **With an excess of two deviations** | 4 | None |

  It is in doubt too if no other county reports. Eight storms of 5 to 400 cloudlets had `more` in the same 4 of 48 rankings as before.
  **That figure was luck.** Where reports are sampled, a county was passed over as a guard that is not divided. Once it was weighed, `more` stood in 22 of the 48.
  Asking a sample for another county and five deviations gave 3 of 48, but found nothing in 24 scenes that the towns' windows had missed. So counties count only where every report is known.
  At a heavy load, an outage across the only county that reports can still be hidden.
- **The fourth fix.** Those four were 30 km wide, across towns whose homes also lose power. At a small load, a county's group is now in doubt whenever its excess would rank.
  Of 96 such scenes, 33 hid the outage before, and one does now. Doubt at one deviation, at any load, left the same one. Doubt at none failed `TestALongAnswerLeavesNothingUnexamined` again.
  `more` will stand in more rankings of small loads; that was not counted.
- **The fifth fix.** In that one scene, chance hid the excess. At a small load, `more` now covers every county's group that would rank. The scene is a plain check in `TestAnOutageAcrossTownsWhoseHomesAlsoLosePowerIsNotHidden`.
  Thirteen light storms had `more` in none of 76 rankings, before or after. Another 40 rankings had it once, and never before.
- **Still open:** Above 1,000 unmatched reports, an outage across a county can be hidden. `TestASampledOutageAcrossTheOnlyCountyIsNotHidden` marks it.
  Households that each lose power and an outage among them send the same reports, so only other ground can tell them apart. Where that shows no excess, or does not report, nothing can.
- **Tried and failed:** Listing every such kind that outweighs the last row put two to six groups of households in every ranking of every large storm, and failed `proof.TestNoShapeHidesAHeavyGroup`.
  One `more` for them all stood in every ranking too, above most events, and so said nothing.
  So it did in five of seven storms when half of a region's reports in one town were enough for doubt. Doubting a region's excess too failed `central.TestALongAnswerLeavesNothingUnexamined`.
  "Doubt a county's outage in a sample too" passed the marked test, and was reverted. In six storms of 60,000 to 200,000 reports an hour it raised `more` in 22 of 24 rankings, against 6, at four to eight times the last score.
