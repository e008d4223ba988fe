# "There is no fire truck" put the fire out

**Found by.** A model tester of the clients.

**How it showed.** So did "The ambulance turned back" cure a patient, and "The road is clear" free a man under a tree.

**Cause.** A denied crew was read as a denied hazard, any "back" of an ambulance as its coming, and the end of a hazard as the end of every related
trouble.

**Fix.** News of a crew ends nothing. A life in danger takes word of that very trouble, and of whoever else the report spoke of.

**Test.** `feature.TestHelpThatHasNotComeEndsNothing` and `TestTheEndOfAHazardFreesNobodyWhoWasInDanger`.

**Cost.** Fewer all-clears are heard. The share was not measured again on blind conversations.

**Tried and failed.** Nothing.
