# Two floods whose edges touch shared a row

- **Found by** a model, which scored generated storms. In `highlands` 52103 the second event had no row in two epochs, and under 2a105fa in one.
- **Cause:** An area is connected ground, and nothing looked for thin ground inside it.
- **Fix:** `valleys.go` parts an area between the places of two proper names, if the strip halfway has at most half the pins of those through the middles, beyond chance.
- **A first form** held the strip to half of the lighter side. That missed one of the marked test's eight seeds, so it is now held to both sides.
- **Tests**, in `test/events`: `TestNamedFloodsWhoseEdgesTouchHaveARowEach` and `TestOneFloodWithNamedQuartersIsOneRow`.
- **Scores:** That seed lacks no top-3 event, and its F1 went from 0.686 to 0.776. The other 51 of [the storms](../grouping-scores.md) did not change.
- **Cost:** Up to 15 passes over 256 pins for each area. Floods without names, or without thin ground between them, are still one area.
