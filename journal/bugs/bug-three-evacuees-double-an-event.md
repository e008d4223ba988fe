# Three evacuees give an event a second row

- **Found by** a model tester, with `three_evacuees_double_an_event`, on separate processes.
- **Steps:** Without pins, 40 people send "Fire at Zabriski Nursing Home in Belleville" at one cloudlet, and three at another, 40 km away.
- **It showed** so: There are two rows. There is one with two evacuees, or if the gazetteer lists the town, and there was one at d2f32024.
- **Cause:** [The rule for few namesakes](bug-few-unpinned-join-a-namesake.md) goes by cloudlets, even if all reports name one unlisted town.
- **Fix:** That rule yields if both sides give the same town after the building. A road or another building is no town.
- **Tests**, in `test/events`: `TestAFewEvacueesWhoNameTheTownMakeNoSecondRow`, and for the opposite case `TestFarNamesakesStayApartUnlessTheyGiveOneTown`.
- **Tried and failed:** Joining any number of such reports fused two fires "at Heron Market in Louisiana", and two "near Walmart". It was not committed.
- **What cannot be told:** Without a gazetteer, "Belleville" and "Louisiana" are both unknown names. Evacuees of one town and witnesses of namesakes in one region then send the same reports, but for that word.
  So numbers decide: up to about eight far reports join, and more keep a row of their own, which hides nothing. Listing the town settles it.
- **Cost:** None of [the storms](../grouping-scores.md) changed.
