# A webhook did not push a corrected street or pin

- **Found by** a model tester of the rebuilt webhooks.
- **It showed** when callers corrected a street without a number, a house's pin, and a pin that was good to 300 m. The hub showed the new places, and the receiver kept the old ones.
- **Cause:** `scene.Destination` had only a house, a building, or else an exact pin. Reading it showed that it also lacked a street's direction.
- **Fix:** It has each part of a place: also the words of one without a number, the rest of the address, and the square of any position of the caller's own.
- **Test:** `api.TestASceneIsPushedAgainWhenItsPlaceIsCorrected`. It does not cover the direction.
- **Cost:** A scene is pushed again when its house gets a first pin, or when a pin crosses a square's edge. The squares are 1 km high for a house or a rough pin, so a smaller correction may not be pushed.
