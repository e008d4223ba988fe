# Scattered households made a wide event, by chance

- **Found by** `TestAFloodedTownIsOneEventWithItsArea`, which failed once. It passed 48 times after that, and `crest rank` did not show it on 300 like inputs.
- **It showed** so: 337 households without power, among 3,000 of six kinds over 20 km, ranked second. The simulator gave the same 337 in 6 of 500 timings, also at 66f3f75f: those in which `Learn` saw exactly the first 500 reports.
- **Cause:** A thin area needs two fifths of the lone pins on its ground. That ground was the cells that have a pin of its kind, so each cell gave the kind one pin for free. It had 36 of 86 there, and a sixth overall.
- **A wrong first guess** was the narrowed sample of `Grow`, which keeps one kind whole and thins the rest. Weighing it changed nothing.
- **Fix:** Leave out the pin that chose each cell. If the kind has under a fifth of the others, and those are many, it owns no ground. Using only that unbiased share would lose true floods with about one pin a cell; it was not tried.
- **Test:** `learn.TestThinHouseholdsOfManyKindsMakeNoArea`, which fails on 3 of 60 seeds without the fix.

## The flood's edge, and the second fix

In one of those six timings, 18 reports at the flood's edge were then a row of their own. [Fitted joins](../fitted-joins.md) removed that, but were taken back.

The same town was drawn with 800 seeds and ten timings, in which learning first sees a ninth of the reports or more. That showed two faults.

| | Before | After |
|---|---|---|
| The flood's edge is a row | 4 of 300 | 0 of 800 |
| Homes without power are a wide event | 15 of 800 | 3 of 800 |

- **The edge.** An area takes in the groups beside it when it is filled. Two lone pins, 300 to 400 m from its nearest pin, were pieced together only after that. The pair got an ID, and then all later reports from its ground.
  Areas now look again after piecing, and take nameless groups by the same test. The guess that `Grow` founded the edge from its uneven sample was wrong: all four were pairs in the first sample.
- **The households.** The first fix was too weak: a chain often has few other pins in its cells, and so escaped the test. The disc that holds half of the chain's pins is now counted too.
  The kind needs a third of that disc, or two fifths if it is common elsewhere. Asking for half left 1 of 800, but hid a true outage in `TestNoOutageOfATownIsHidden`. As it is, none of 500 such outages is hidden.
- **Test:** `events.TestAThinFirstSampleMakesNoEventOfAFloodsEdgeOrOfHouseholds`, which fails without either change.
- **Left:** Those three chains are as dense as the thinnest true outages. The row of 18 itself was not seen again: 200 timings of the process test's own reports passed with and without the change for edges.

## The third fix

Those chains were marked `households-make-an-outage`. A chain is dense only where it was chosen to be. On all the ground that it spans, its kind is no commoner than the others.

- **Fix:** `isOneOfMany` counts the disc that holds nine tenths of the chain. If two other kinds have two thirds as many pins there, the chain may be chance.
- **Test:** `events.TestScatteredHomesWithoutPowerAreNoWideOutage`, whose seed 8 failed. It passed on 300 seeds, and keeps 16. No test of a true outage changed, nor any of [the storms](../grouping-scores.md).
- `TestAFloodsEdgeIsNoEventOfItsOwn`, which was deleted with the fitted joins, is back as it was. It passes on all 16 seeds.
