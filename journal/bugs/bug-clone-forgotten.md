# A new leader forgot that a cloudlet had been cloned

**Found by.** The simulator's seed 30.

**How it showed.** The leader noticed a clone at 00:38:09, and lost the lead at 00:39:55. The next leader heard only one of the two processes, and counted it as complete from then on.

**Cause.** A mark was saved only with a ranking, up to an epoch after the Hello that changed it. That held for all three things that a Hello can show: a forfeit, a refused log, and a new start.
The last is a bug of the same kind that no seed had shown: a copy calls, the leader changes, and the original, which lacks the copy's reports, passes.

**Fix.** The ledger takes marks between steps. A loss is saved at once. New starts are saved at once too, but at most every 5 s and not while a ranking is due, since a whole fleet can restart together and the ranking saves them anyway.

**Test.** `rounds.TestANewLeaderKnowsWhatTheOldOneSawOfACopy`, whose three cases all failed before.

**Cost.** One commit when a cloudlet restarts, or one in 5 s while many do. A new leader saves nothing, since the starts that it hears are in the ledger.

**What stays.** A leader that has lost its majority cannot save what it sees.

**A second bug behind it.** A forfeit mark was saved only once, so that it could not undo an acceptance. It so named whichever log had called last at that moment, and an acceptance is of that log. In seed 1387 that was the copy.
The operator kept the original, the leader died, and the next one refused the original for ever. The ledger now keeps a forfeit until it is accepted, and takes news of the refused log meanwhile. `TestANewLeaderKnowsWhichLogAnAcceptanceWasOf` shows it.
