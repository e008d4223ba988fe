# A trapped caller's "The house is on fire" adds no points (open)

- **Found by** a model tester of the board's news.
- **It shows** also for "There is smoke in here now" and "We smell gas". The message is in the row, and is listed as news. But it has no urgency, so no alarm sounds.
- **Cause:** `feature` reads a plight only where `LivesAtStake` holds for the report by itself. The later message travels with its `Hazards` and no `Plight`, and the hub scores only the latter.
- **Not fixed, and not yet tried.** `alarm.addLaterFacts` could give such a message the signs that `readPlight` gives its kinds. That would also raise a row for "The shop down the road is on fire", so it needs error rates first.
- **Test:** `alarm.TestACallersLaterWordOfFireAddsItsSign`, marked `later-fire-adds-no-points`.
