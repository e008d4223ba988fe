# A grave call left behind, or lost, what its sender had written before it

- **Found by** a model tester, behind a backlog: "18 Ash Road" and then "My baby is not breathing" gave a call with no place, until 2,500 other calls had gone. Then a torture on a starved machine showed a loss: `called`, for a word saved 23 ms before its sender's call.
- **Cause of the loss:** While the scan is half a second behind, the lookout sends a grave call by itself. The scan later took the last eight words before that call for sent, since they precede any call that it queues itself. The hubs' journal showed the call under `done`, and the word nowhere.
- **Cause of the delay:** A word or call that was already in line kept its place there.
- **Fix:** The last eight messages before a grave call travel in its turn, however the call got ahead. Those in line are moved up, and the cursor stays before the call until the others have gone. A device's long run stays behind, so a call centre's dying patient does not wait for it.
- **Test:** `alarm.TestWhatItsSenderWroteBeforeAGraveCallComesAsSoon`, with and without an unread log.
- **Cost:** After a new link, the words before each grave call that lies beyond the cursor go once more.
- **Left:** If the link breaks between a lookout's call and the scan, an earlier *call* of that sender keeps its place in the backlog. It is not lost.
