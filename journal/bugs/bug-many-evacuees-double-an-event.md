# Many evacuees give an event a second row

- **Found** while fixing [the same bug for three](bug-three-evacuees-double-an-event.md).
- **Steps:** Without pins, 40 people send "Fire at Zabriski Nursing Home in Belleville" at one cloudlet, and 20 at another, over 40 km away. The gazetteer does not list the town.
- **It showed** so: The fire has two rows.
- **Cause:** An unlisted town cannot be told from a region that holds two namesakes, so numbers decide. That entry has the argument, and a failed attempt.
- **Test:** `events.TestManyEvacueesWhoNameTheTownMakeNoSecondRow`, which is marked.
