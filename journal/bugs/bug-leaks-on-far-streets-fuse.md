# Gas leaks on two far streets share a row

- **Found by** a model tester, with `leaks_on_far_streets_fuse`, on separate processes.
- **Steps:** Pin 150 reports of a gas leak along each of two parallel streets, 2.5 km long and 800 m apart. Each report names its own street.
- **It showed** so: There is one row, titled by one street. There are two at 1,500 m, and there were two at d2f32024.
- **Cause:** `joinAlongside` in `learn/area.go` heeds neither the kind nor the names.
- **Fix:** A trouble of a roadway or its mains (road, gas or sewage) crosses no silent gap between grounds that each go by names of their own.
- **Wrong guess:** That this join was the only cause. On 6 of 24 other draws, the surroundings of a pin at a street's end reached the other street. Those now connect no two named streets over 600 m apart.
- **Tests**, in `test/events`: `TestGasLeaksOnTwoFarStreetsAreTwoRows`, and for the opposite case `TestAFloodOrANamelessTroubleCrossesTheGapBetweenStreets`.
- **The first fix** parted every kind that does not spread. A model tester's `wildfire_falls_into_its_roads` showed a leading wildfire in no row. `TestATroubleThatIsBoundToNoStreetIsOneRowAcrossNamedRoads` holds that.
- **Cost:** One gas failure that is told of only along far streets, each by its name, has a row for each. None of [the storms](../grouping-scores.md) changed.
