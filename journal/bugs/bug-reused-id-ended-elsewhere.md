# An ending withdrew a later report with another pin

- **Found by** a model tester, with `reused_id_ended_elsewhere`.
- **It showed** so: "Fire" was withdrawn, and then sent to another cloudlet with the same `id` and a pin 5 km away. It got 201 and never counted.
- **Cause:** The hash by which [an ending](bug-copies-miss-their-correction.md) knows a copy had only the text and the place.
- **Fix:** It has the pin and the tags too.
- **Test:** `strays.TestAnEndingSparesANamesakeWithAnotherPinOrTag`.
- **Cost:** An ending spares a resend whose pin has moved.
