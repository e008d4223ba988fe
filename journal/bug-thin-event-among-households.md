# A thin outage among other troubles was in no row

- **Found by** a model, while it tested the fix for [a thin, wide event](bug-thin-wide-event.md).
- **It showed** so: Sixty reports of a power cut, among sixty other troubles in one town, were neither ranked nor `unresolved` beside events of forty.
- **Cause:** Learning wanted three quarters of the ground's pins, and a leftover two thirds of its window. Less was taken for households.
- **Fix:** A kind that covers ground is listed at its weight if it clearly exceeds its share elsewhere, or if it lies in one town and the load is small or it has a third of that town.
  Where no other town reports, `more` covers its weight. Where all reports are known, two fifths of the pins make it an event, or else light patches would each hold a part.
- **Tests**, in `test/events`: `TestAThinWideEventAmongHouseholdsIsRankedOrUnresolved`, `TestAThinWideEventIsNotHiddenWhereReportsAreSampled`, `TestTownsWithTheSameTroublesLeaveNothingUnresolved`.
- **Cost:** Generated storms of 1,500 reports an hour list up to four groups in most rankings, where they seldom listed any. Four of seven storms at 40 cloudlets list one or two more in some rankings. Their scores for identity did not move.
- **Still open:** Of 300 random towns with an outage that should rank, about 50 hid it after the first attempt, and about 20 do now. Half have as many homes without power as the outage has reporters, like every other town.
  Their reports are those of a town with somewhat more households. The rest have under 20 reporters, or are 12 km wide among four times as many other troubles.
  `TestAnOutageIsNotHiddenAmongAsManyHomesWithoutPower` is marked as a known bug.
- **Tried and failed:** Listing every such kind that outweighs the last row put two to six groups of households in every ranking of every large storm, and failed `proof.TestNoShapeHidesAHeavyGroup`.
  One `more` for them all stood in every ranking too, above most events, and so said nothing.
