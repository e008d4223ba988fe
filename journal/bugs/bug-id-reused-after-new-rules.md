# After new rules, an explosion's ID went to requests for water

- **Found by** a model tester of the operator's tools.
- **It showed** so: Any `rule load` or upgrade did it, for a window after the explosion had faded.
- **Cause:** An event that seemed to have lost its reports to new words took any at its place.
- **Fix:** It takes only reports that a ranking had counted before it faded.
- **Tests**, in `test/events`: `TestNewRulesGiveNoFadedIDToAnotherTrouble`.
- **Cost:** None. With a window of one epoch no report is old, so the old rule holds there.
