# Later words were dropped

- **Found by** the model testers `calls` and `shift`.
- **It showed** so: From a folded caller, with a remark that read as a denial, after 8,192 other callers, or at another cloudlet.
- **Cause:** The cloudlet filtered later words, kept its callers in an LRU, left out folded ones, and knew only its own.
- **Fix:** It keeps every caller for three hours, and filters nothing. The hub tells each cloudlet of the callers at its eight nearest, as 48-bit hashes, and the cloudlet looks back for what they have written.
- **Tests:** `alarm.TestABusyCloudletForgetsNoCaller`, `TestAWordFollowsItsCallFromAnotherCloudlet`, `calls.TestACloudletIsToldOfItsNeighboursCallersOnce`.
- **Cost:** By arithmetic, about 70 bytes down for each call at a cloudlet, and up to ten questions an epoch: about 5 KB in the daily case, and at most an eighth of a budget. A word at another cloudlet may wait a tenth of an epoch.
- **Tried or rejected:** Telling all 400 cloudlets of every caller would take about 190 KB of each link an epoch. So all are told only while there are up to 40 a question. In a busier fleet, a word at a cloudlet beyond those eight is not recognised unless it is a call itself: `calls.TestAFarCloudletIsToldOfACaller` is marked as expected to fail.
