# A receipt's first check says that its call has not left

- **Found by** a model tester, with no fault.
- **It shows so:** 20 s after a call is on the board, `/v1/receipts` gives `left: false`, and true a second later.
- **Cause:** A link asks the hubs what they have only every few kilobytes, or once a sender checks. `HasLeft` does not wait for that reply.
- **Open.** No fix was tried. Waiting was rejected on paper, since it would hold each receipt for a round trip.
- **Perhaps the same:** A receipt [once said for 100 s](../proof-by-an-outsider.md) that the hubs lacked a call. That was not checked.
- **Test:** `alarm.TestAReceiptsFirstCheckSaysThatItsCallHasLeft`, marked `first-check-says-not-left`.
