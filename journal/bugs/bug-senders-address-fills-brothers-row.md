# A sender's own address filled a relative's row

- **Found by** a model tester, with `senders_address_fills_brothers_row`. An earlier fix had caused it.
- **It showed** so: After "Help we are trapped" and "My brother is trapped on his roof", "My wife and I are at 12 Elm Street" placed the brother.
- **Cause:** Any word for a third person made the address theirs.
- **Fix:** A text that speaks of both the sender and another fills neither row, and heads its own. "I think" does not speak of the sender.
- **Test:** `alarm.TestAnAddressFillsNoRowOfKinWhoseItMayNotBe`.
- **Cost:** A commander must match such an address to its call.
