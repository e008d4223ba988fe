# A real call in a drill looked like an actor's, and could lose its address or vanish at the drill's end

- **Found by** the design's author (the first part), and a model tester.
- **Steps:** A cloudlet is away as a drill starts, so its form does not say "exercise". Somebody calls there.
- **It showed** so:
  1. During the drill, every format marked the call as an exercise. A webhook's receiver is told to drop those.
  2. If the caller wrote "We are at 12 Elm Street" after the cloudlet had followed, the storm's row had no address. Nor did it keep its owner.
  3. If the call came by bundle and its cloudlet stayed away, the storm had no row at all.
- **Cause:** Only the end of a drill asked which messages were real. It asked of each message alone, and only of the cloudlet that had delivered it.
- **Fix:** The ledger has one test, `RealInTheDrill`, which also asks whether the sender's own cloudlet ever followed. Rows and scenes get `real` and a first reason from it, and lose their marks of an exercise. The drill's end keeps all that a real caller has written, and the decisions on it.
- **Tests:** `outage.TestAPleaIsRealUntilItsFormSaysOtherwise`, `TestARealCallersLaterWordsOutlastADrill`, `TestAPleaFromAFormThatNeverHeardOfADrillIsRealInABundleToo`.
- **Not done:** A cut-off site's own board does not mark it.
