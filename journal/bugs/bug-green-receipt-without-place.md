# "Attic" got a green receipt

- **Found by** a model tester of the clients.
- **It showed** so: Any capitalised word in the place box passed for a place.
- **Cause:** The receipt trusted every name that the reader found.
- **Fix:** Green needs a position, "here", an address or a listed place.
- **Tests:** `intake.TestAPlaceThatLeadsNowhereGetsNoGreenReceipt`.
- **Cost:** Someone who names an unlisted shop is asked where it is.
