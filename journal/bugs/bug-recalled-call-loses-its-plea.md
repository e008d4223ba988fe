# A closed call came back after a switch without its plea

- **Found by** a model tester, on real processes.
- **It showed** so: Ana pleads, and gives her address in a second message. Her call is closed. She writes "Nobody came" at her cloudlet, which is cut off across a switch. The next operation had only a possible plea with the address, and no phone. That happened to 4 callers of 4.
- **Cause:** The cloudlet took each possible plea with an address for the start of another call, and a bare address is a possible plea. A second sure plea for the same house did the same.
- **Fix:** Only a sure plea for another house than the last one named begins another call.
- **Tests:** `cloudlet.TestARecalledCallComesWithItsPlea`, and two cases of `store.TestWhatASwitchKeepsOfACountedLog`.
- **Rejected:** Recalling all that the sender wrote in three hours. One remark from a call centre would reopen up to 16 households.
- **Cost:** A few more messages are sent again. A closed call at another cloudlet than the later word is still not recalled, and then only that word gets a row.
