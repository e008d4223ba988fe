# With "Here", a plea was drawn at the town that its family had fled

- **Found by** a model tester, with `here_yields_to_a_hometown`. It came with [the fix for names](bug-here-beats-a-name.md).
- **It showed** so: "My son is not breathing right here in the gym. We lost our house in Hammond" was drawn 46 km from the gym. And a box such as "by the vending machines" let a stale pin win.
- **Cause:** Any listed place in a plea's story beat the tick. Once the tick had yielded, the phone's pin came next.
- **Fix:** A story beats the tick only if its first clause puts the trouble at that place, with no "here", "to", "from" or "and". A pin away from the station is not used beside the tick, unless there is an address.
- **Test:** `feature.TestATownThatAStoryOnlyMentionsMovesNoCallFromHere`.
