# A power cut's ID became a fire 2 km away

- **Found by** a model tester of a commander's shift.
- **It showed** so: Both named one town, and nothing was announced.
- **Cause:** A shared town counted as a shared name, which outweighed another place and another kind.
- **Fix:** A stray cannot have both a wrong pin and a wrong kind. A listed town's or a road's name takes no well-pinned report to a scene elsewhere in it.
- **Tests**, in `test/events`: `TestAnotherTroubleInTheSameTownGetsAnotherID`.
- **Cost:** None measured. Two fires that share only an unlisted name or a road may still be one event.
