# Scattered households made a wide event, by chance

- **Found by** `TestAFloodedTownIsOneEventWithItsArea`, which failed once. It passed 48 times after that, and `crest rank` did not show it on 300 like inputs.
- **It showed** so: 337 households without power, among 3,000 of six kinds over 20 km, ranked second. The simulator gave the same 337 in 6 of 500 timings, also at 66f3f75f: those in which `Learn` saw exactly the first 500 reports.
- **Cause:** A thin area needs two fifths of the lone pins on its ground. That ground was the cells that have a pin of its kind, so each cell gave the kind one pin for free. It had 36 of 86 there, and a sixth overall.
- **A wrong first guess** was the narrowed sample of `Grow`, which keeps one kind whole and thins the rest. Weighing it changed nothing.
- **Fix:** Leave out the pin that chose each cell. If the kind has under a fifth of the others, and those are many, it owns no ground. Using only that unbiased share would lose true floods with about one pin a cell; it was not tried.
- **Test:** `learn.TestThinHouseholdsOfManyKindsMakeNoArea`, which fails on 3 of 60 seeds without the fix.
- **Left:** In one of those six timings, 18 reports at the flood's edge are now a row of their own in the first ranking, which would fail the same test. The worlds were not scored again.
- **The edge, in a design that was taken back:** A small group beside a wide event was weighed against that event's own spread, and extends it ([fitted joins](fitted-joins.md)). In a scene of the same town whose review sees a ninth of the reports,
  the edge was a row on 1 of 40 seeds before, and on none after: `events.TestAFloodsEdgeIsNoEventOfItsOwn`. That row had 3 reports. The simulator's 500 timings were not run again, so the row of 18 is not shown to be gone.
