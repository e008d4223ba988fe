# "My husband's heart stopped" was listed behind a dry family in an attic

- **Found by** a model tester, with `stopped_breathing_is_not_dying`. So was "My son stopped breathing but the road is flooded". 57703f77 has it too.
- **Cause:** The network takes "stopped" for good news, and only "dying" and "can't breathe" overruled it.
- **Fix:** So do the plain English and Spanish words for a breath, pulse or heart that has failed, in any call.
- **Cost:** Of 411 taught and held-out texts with such a word, one changed: "no heartbeat" is now dying. A breath that stopped and came back also counts, if the text is a call. So does "my heart stopped when I saw the water". A tester showed that "no breathing problems" did too, and that is mended.
- **Left:** `dying-sign-is-missed`. "can not breathe" and "cardiac arrest" still lose the sign beside "but the road is flooded".
- **Test:** `feature.TestABreathOrPulseThatHasStoppedIsDyingBesideAnyWords`.
