# The sender's own address beat the form's place

- **Found by** a model tester.
- **It showed** so: two calls that began "This is Ana from 5 Ash Lane", with two other houses in the place box, were one row and one event at 5 Ash Lane.
- **Cause:** Addresses were taken in the order in which they were read, and the box is read last.
- **Fix:** A house in the box drops every address of the text but one that the trouble is plainly at. Another spot in the box drops one that the sender is only from.
- **Test:** `feature.TestThePlaceBoxBeatsTheSendersAddress`.
- **Cost:** A sender who puts their own house in the box, and the scene in a sentence of its own, is placed at their house. The row shows the text.
