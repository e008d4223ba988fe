# After a restore and an outage, an event that had been shown is announced as late

**Found by.** A model, reading the fix of restores.

**How it showed.** It has been shown only in a step whose state was set as a restore leaves it.

**Cause.** A missed epoch after the last lost ranking has no earlier neighbour that shows the event.

**Fix.** The state keeps the epoch of the last lost ranking, which stands in as that neighbour.

**Test.** `rulings.TestAnEventIsLateAfterARestoreUnlessTheLastLostRankingShowedIt`. Real processes never showed the bug.

**Cost.** Nothing.
