# A real victim in a drill stayed an exercise for a webhook

**Found by.** A model tester of the connectors, on real processes with no fault.

**How it showed.** In a drill, a text told of a husband who was not breathing, and its scene was pushed with `exercise: true`. Its sender then answered REAL, as the reply told her to. The board said so, but no further push came. A receiver that drops exercises would have sent nobody.

**Cause.** A call's key stood for its return and its destination, and not for whether it is real. The key had been told.

**Fix.** In a drill, a real call has another key, and must be told itself, like a call that has come back. So a victim who joins an actor's scene is pushed too. Keys outside drills are as they were.

**Test.** `api.TestARealVictimInADrillIsPushedAsReal`, which failed on its first seed before.

**Cost.** In a drill, each look reads the rows of the scenes that want a team. That was not timed.
