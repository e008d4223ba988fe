# A trapped caller's "The house is on fire" added no points

- **Found by** a model tester of the board's news.
- **It showed** also for "There is smoke in here now" and "We smell gas". The message was in the row, and was listed as news. But it had no urgency, so no alarm sounded.
- **Cause:** `feature` reads a plight only where `LivesAtStake` holds for the report by itself. The later message travelled with its `Hazards` and no `Plight`, and the hub scores only the latter.
- **Fix:** The cloudlet gives such a message the sign for fire, and sends it as soon as a call. One that names a place gets none, unless that is [an address](bug-far-fire-counts-at-callers-house.md) or its sender speaks of themselves.
- **Numbers:** Of 22 model-written messages about the caller's own house, all now add points. None of 21 others does: denials, questions, fire stations and fires at named places. The first try also took a contact for a word about the sender, and so counted all three far fires.
- **Cost:** "The shop down the road is on fire" can add points too. A possible plea that tells of a fire has the sign as well. Water gets none, since "The road is flooded" would then say "in water".
- **Test:** `alarm.TestACallersLaterWordOfFireAddsItsPoints`.
