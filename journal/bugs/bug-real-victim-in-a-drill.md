# A real victim could not say that it was no drill

- **Found by** a model tester in a browser. Another found that a real possible plea lost its mark once its sender answered yes.
- **It showed** so: "THIS IS NOT A DRILL. My father is not breathing" stood among the actors' calls, and was gone after the switch.
- **Cause:** Only the time and the form's warning made a call real, and only its heading was asked.
- **Fix:** A box on a drill's form, "REAL" by text, or such words in any report. The call gains 300 points while the drill lasts. A row is real if any of its sender's messages is, and the board and the switch ask the same function. [The design](../whole-rows-at-a-switch.md#this-is-no-drill) has the options.
- **Tests:** `outage.TestAVictimWhoSaysThatItIsNoDrillComesFirstAndIsCarried`, `sms.TestInADrillATextCanSayThatItIsReal`, `calls.TestADrillLeavesAllButItsRealSendersRows`.
- **Cost:** An actor who says so is believed, and so is any line that begins with "real". A model wrote the phrases in the other four languages.
