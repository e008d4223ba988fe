# A cloudlet without a link showed no waiting calls

- **Found by** a model tester, in a browser: stop the hub, send a call, and restart the cloudlet.
- **Cause:** Only a link's session read the log, from the hub's cursor. Calls that came after a link had ended were not counted either.
- **Fix:** The cloudlet notes in `waiting-calls.cache` how far it has read and how many calls wait. Without a link it reads on from there. Without the file it starts at the last report that was ranked.
- **Test:** `alarm.TestACloudletWithoutALinkCountsItsWaitingCalls`, against a model.
- **Cost:** An unsynced write of 60 bytes, at most once a second. After a crash the count can include the last second's calls.
