# An address that was not the scene beat the place box

- **Found by** a model tester of the reader.
- **It showed** so: "next to 5 Ash Lane" beat a house in the box. "I live at 5 Ash Lane" beat a landmark or a corner there, which made one event of two rescues.
- **Cause:** Any word of nearness tied the trouble to an address. Beside a landmark, only an address after "from" gave way.
- **Fix:** Only "at", "in" and the like beat a house in the box. A home address gives way to a landmark or corner, unless the text tells of the sender or of a home, or the box says only what their own trouble is near.
- **Test:** `feature.TestThePlaceBoxBeatsTheSendersAddress`.
- **Cost:** "I live at 5 Ash Lane. My son is trapped", with a school in the box, is at the school even if he is at home. The call still shows the text.
