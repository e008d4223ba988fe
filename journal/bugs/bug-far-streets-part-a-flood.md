# A heavily reported flood was parted between its streets

- **Found by** a model, while it tested the fix for [a flood along streets](bug-flood-along-streets.md).
- **It showed** so: 800 reports from eight streets, 500 m apart, were rows of 498 and 302.
- **Cause:** Ground is connected by each pin's nearest neighbours. With so many pins, all of those are on its own street.
- **Fix:** `joinAlongside` joins two grounds if a fifth of one lies within six scenes of the other, along a front several times as long. A longer link for all pins would also join round floods that only come near.
- **Test:** `events.TestAFloodAlongStreetsIsOneRow`, now with streets up to 800 m apart and 2,000 reports.
- **Cost:** Up to 96 searches for each dense ground. None of [the storms](../grouping-scores.md) changed.
