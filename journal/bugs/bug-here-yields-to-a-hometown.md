# With "Here", a plea was drawn at the town that its family had fled

- **Found by** a model tester, with `here_yields_to_a_hometown`. It came with [the fix for names](bug-here-beats-a-name.md).
- **It showed** so: "My son is not breathing right here in the gym. We lost our house in Hammond" was drawn 46 km from the gym. And a box such as "by the vending machines" let a stale pin win.
- **Cause:** Any listed place in a plea's story beat the tick. Once the tick had yielded, the phone's pin came next.
- **Fix:** A story beats the tick only if its first clause puts the trouble at that place, with no "here", "to", "from" or "and". A pin away from the station is not used beside the tick, unless there is an address.
- **That fix had two faults,** which the next tester found. "A man who lives in Hammond is not breathing" was still drawn 46 km off. And "Pecan Street" in the box lost a good pin 3 km away (`here_drops_a_good_pin`). Now a town moves a call only if the story ends with a word of trouble and that town. The pin counts again beside a street or a name in the box, as it did before the fix for names.
- **Left:** `here-beats-a-town-in-a-story`. Both wider rules that we tried drew evacuees in their home towns.
- **Tests:** `feature.TestATownThatAStoryOnlyMentionsMovesNoCallFromHere` and `feature.TestAPinPlacesTheStreetOrBuildingThatBeatsTheTick`.

**A third tester** showed that "My dad collapsed after being trapped in Hammond" still moved 46 km. A town now moves a ticked call only after "is" or "are" and a word of trouble, with no trouble or such verb before them. The test has four more texts. No tester has tried that.

**A fourth tester** moved "My son has no pulse the ambulance is stranded in Hammond" by 46 km (`here_moves_to_the_ambulance`). The rule listed what must not come before the town, and "no pulse" has no word of trouble.
It now lists what may be in the whole story: cries, some persons, "is" or "are", a word of trouble and the town. So "Please help, my mother is trapped in Hammond" and "My mom and dad are trapped in Hammond" move too, and "We are trapped in Hammond" no longer does. Any other word keeps the call at the station.

**A fifth** broke that both ways. "Help me! My parents are trapped in Hammond" moved, and "Two people are trapped in Hammond" did not. A cry with "me" or "us" now keeps the call, and the subject is one phrase, or two with "and", which may have a number, an age or a name. That tester then found only that "my mother in law" and "mi hermano menor" still keep a call at the station.
