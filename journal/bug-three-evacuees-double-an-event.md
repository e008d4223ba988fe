# Three evacuees give an event a second row

This bug is open.

- **Found by** a model tester, with `three_evacuees_double_an_event`, on separate processes.
- **Steps:** Without pins, 40 people send "Fire at Zabriski Nursing Home in Belleville" at one cloudlet, and three at another, 40 km away.
- **It shows** so: There are two rows. There is one with two evacuees, or if the gazetteer lists the town, and there was one at d2f32024.
- **Cause:** [The rule for few namesakes](bug-few-unpinned-join-a-namesake.md) goes by cloudlets, even if all reports name one unlisted town.
- **Test:** `events.TestThreeEvacueesWhoNameTheTownMakeNoSecondRow`, marked as open.
