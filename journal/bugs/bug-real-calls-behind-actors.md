# A real victim's other call stood behind the actors', and `since` missed that it was real

- **Found by** a model tester of the connectors, on real processes with no fault.
- **It showed** so: In a drill she texted about her husband, then about her mother, and answered REAL. Both rows said REAL. The husband's kept 100 points, behind all 30 actors, and a program's copy by `since` kept it as an exercise. A call from before the form said "exercise" never had the points.
- **Cause:** Whether a row is real went by its sender, and was worked out as it was shown. Its points went by its own messages, and only by a sender's own word.
- **Fix:** Each real message has the sign `NoDrill`, and each part of its sender's is marked, so all their rows change. [The design](../real-calls-in-the-index.md) has the options.
- **Tests:** `calls.TestEachRowThatShowsAsRealHasItsPointsAndHasChanged`, `TestACallerFromBeforeADrillComesFirstInItAndNotAfterIt`, and a new check in two tests of `outage`.
- **Cost:** Two bytes in each part and each row of the index.
