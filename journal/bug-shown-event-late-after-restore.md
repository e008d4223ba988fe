# After a restore and an outage, an event that had been shown is announced as late

**Found by.** A model, reading the fix of restores.

**How it showed.** It has been shown only in a step whose state was set as a restore leaves it.

**Cause.** A missed epoch after the last lost ranking has no earlier neighbour that shows the event.

**Fix.** Open. It costs a commander one dismissal.

**Test.** `rulings.TestAnEventThatTheLastLostRankingShowedIsNotLate`, marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** A test on real processes did not show it.
