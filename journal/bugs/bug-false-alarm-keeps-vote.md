# "False alarm" did not end its sender's vote

- **Found by** a model tester of the events.
- **It showed** so: Three of five reporters sent "false alarm" with no pin, and the row kept all five.
- **Cause:** The words were also read as a place's name, so the message did not follow its sender's last report.
- **Fix:** In a dispute, a run that has only the words of an all-clear is no name.
- **Test:** `feature.TestTheWordsOfAnAllClearAreNoPlace`.
- **Cost:** None seen. Other unknown words in an all-clear can still pass for a name, and the vote then stands.
