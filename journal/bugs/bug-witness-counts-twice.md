# A witness of a crowd counted twice

- **It showed** in a new test: 300 witnesses, carried to a second cloudlet and sent over links that lost their cursors, made 503 to 508 `calls` and up to 380 `reporters`.
- **Cause:** A fold said only how many calls it stood for. Two cloudlets, or two links, fold the same calls differently.
- **Fix:** A fold names its calls' origins, in about a byte each. A row counts how many of its parts name each, as it does for a crowd's words, so the sum is right in any order. Two readings of one message now stand for the witnesses of both: taking the larger would have lost the rest.
- **Rejected:** A message at the hub for each witness, which undoes the folding. Dropping known witnesses on arrival, which makes rows depend on the order.
- **One device's repeats** were still only a count: `calls` was too high after a carry, the ninth receipt never said "seen", and sending it again reopened the row. Their folds now name their origins too, and a repeat has the state of the message that counted it. `alarm.TestARepeatThatComesAgainByItselfCountsOnceAndReopensNothing` and `TestEachRepeatIsNamedToTheHubs` show it. [A fold of over 100](bug-many-repeats-count-twice.md) names none.
- **Test:** `alarm.TestAWitnessCountsOnceHoweverTheCrowdTravels`.
