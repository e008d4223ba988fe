# A last known event was given as it stood before its closing

**Found by** `torture.TestDetours`. An event was resolved, came back, and was ranked for three epochs. The ruling was undone just as its cloudlet went missing, and `last_known` gave the row from before the closing.

**Cause.** A closed event's row is kept for an undo. It was the heavier of the two, so it won, although later rankings had the event.

**Fix.** The kept row is passed over if the ranking before has the event.

**Test.** `rulings.TestAnEventThatCameBackIsLastKnownAsItWasLastRanked`.

**Cost.** That row lacks the reporters whom the undo brings back, until their cloudlet returns.
