# A flood along streets stayed in several rows

- **Found by** a model tester, with `grouping/flood_along_streets`.
- **It showed** so: A town's flood, whose pins lay on streets 375 m apart, was two to four rows.
- **Cause:** A peak is a disc with far more pins than the ring around it. On a line, chance makes many. Groups strung from those, with their streets' names, passed for events that stand on the area.
- **Fix:** Such a group must also be three times as dense as the area's usual ground, measured with the same disc (`risesAbove`).
- **Test:** `TestAFloodAlongStreetsIsOneRow`, in `test/events`. Of its 36 scenes, 22 failed before and one does now.
- **Cost:** No score of 44 generated storms moved.
- That one had [another cause](bug-far-streets-part-a-flood.md).
  A longer link was not tried, since neighbouring floods [already fuse too readily](bug-unpinned-groups-lost-their-town.md).
