# One bridge filled the ranking when families told of it from home

- **Found by** a model tester.
- **It showed** so: Thirty homes of three senders gave 25 rows of one bridge, and none for a fire. A market, an address, a street, a refinery and a town's explosion did the same.
- **Cause:** Senders who stand together were taken for the witnesses of a scene, however many such scenes one name then had. An event that had lost its place also
  kept its name marked as recurring, so that no pinned report matched it.
- **Fix:** A town has few places of one name. Over seven knots, or three for an address or a public trouble at a landmark, are homes, listed or not (`areHomes`).
  A road must also have its pins all over town, since it may wind. A sender who is in danger is never taken to tell of a landmark from home.
- **Tests**, in `test/events`: `TestAListedBridgeThatFamiliesTellOfFromHomeIsOneRow`, `TestAnUnlistedBridge...`, `TestFamiliesAtHomeCountForTheSceneThatManyWitness`, and `TestScenesAreNotTakenForFamiliesAtHome` for what must stay apart.
- **Cost:** Over seven true namesakes in one town, each on fire with under eight witnesses, are one row.
- **What no rule can do:** Four families that tell of one fire at a Baptist church send the same reports as the witnesses of four such fires. Up to seven get a row each, which hides nothing.
- **Tried and failed:** One limit of four knots for every kind. It fused house fires in a town named Breaux Bridge.
